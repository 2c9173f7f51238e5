-- Removes each line that occurs more than 10 times in the corpus, and each page that has no other line.
COPY (
  WITH pages AS (FROM read_parquet('{data}/pages/*.parquet')),
  lines AS (
    SELECT page_id, unnest(lines) AS line, generate_subscripts(lines, 1) AS line_number
    FROM (SELECT page_id, string_split(text, chr(10)) AS lines FROM pages)
  ),
  repeated AS (SELECT md5_number(line) AS line_hash FROM lines GROUP BY line_hash HAVING count(*) > 10),
  texts AS (
    SELECT page_id, string_agg(line, chr(10) ORDER BY line_number) AS text
    FROM lines ANTI JOIN repeated ON line_hash = md5_number(line)
    GROUP BY page_id
  )
  SELECT pages.* REPLACE (texts.text AS text) FROM pages JOIN texts USING (page_id)
) TO '{output}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);
