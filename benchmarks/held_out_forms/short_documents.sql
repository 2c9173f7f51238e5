-- Keep short, complete HTML documents for the sequence-packing pool.
COPY (
  SELECT id, url, language, title, trim(text) AS text, length(text) AS character_count
  FROM read_parquet('{data}/pages/*.parquet')
  WHERE fetch_status = 200
    AND content_mime_type = 'text/html'
    AND content_truncated IS NOT TRUE
    AND length(text) BETWEEN 80 AND 800
    AND rtrim(regexp_replace(regexp_replace(lower(url), '^https?://(www\.)?', ''), '[?#].*$', ''), '/')
        NOT IN (SELECT url_key FROM read_parquet('{data}/blocklist/*.parquet') WHERE url_key IS NOT NULL)
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
