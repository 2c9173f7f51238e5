COPY (
  -- Legal takedowns by URL, spam by URL, and hosts with many reports.
  WITH keyed AS (
    SELECT *, rtrim(regexp_replace(regexp_replace(lower(url), '^https?://(www\.)?', ''), '[?#].*$', ''), '/') AS url_key
    FROM '{data}/pages/*.parquet'
    WHERE content_mime_type = 'text/html'
  ), reported_hosts AS (
    SELECT split_part(url_key, '/', 1) AS host
    FROM '{data}/blocklist/part-0000[67].parquet'
    GROUP BY 1
    HAVING count(*) > 3000
  )
  SELECT k.* EXCLUDE (url_key, headers) REPLACE (fetch_time::TIMESTAMP AS fetch_time, minhash::BIGINT[] AS minhash)
  FROM keyed k
  LEFT JOIN reported_hosts r ON r.host = split_part(k.url_key, '/', 1)
  WHERE r.host IS NULL
    AND k.url_key NOT IN (SELECT url_key FROM '{data}/blocklist/part-00000.parquet')
    AND NOT EXISTS (SELECT 1 FROM '{data}/blocklist/*.parquet' b WHERE b.url_key = k.url_key AND b.url_key NOT LIKE '%7')
  QUALIFY row_number() OVER (PARTITION BY k.url_key ORDER BY fetch_time DESC, id DESC) = 1
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
