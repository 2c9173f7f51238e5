COPY (
  WITH by_url AS (
    SELECT *, row_number() OVER (PARTITION BY lower(split_part(split_part(url, '#', 1), '?', 1)) ORDER BY fetch_time DESC, id) AS url_rank
    FROM '{data}/pages/*.parquet'
    WHERE fetch_status = 200 AND content_truncated IS NOT TRUE
  ), by_content AS (
    SELECT *,
      row_number() OVER (PARTITION BY content_digest ORDER BY length(url), id) AS content_rank,
      count(*) OVER (PARTITION BY content_digest) AS copies
    FROM by_url
    WHERE url_rank = 1
  )
  SELECT id, url, dump, language, copies, regexp_replace(text, '\s+', ' ', 'g') AS text
  FROM by_content
  WHERE content_rank = 1
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
