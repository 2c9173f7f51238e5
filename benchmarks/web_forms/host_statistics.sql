COPY (
  SELECT
    regexp_replace(url_host_name, '^www\.', '') AS host,
    count(*) AS pages,
    count(DISTINCT content_digest) AS distinct_texts,
    sum(token_count)::BIGINT AS tokens,
    count(*) FILTER (fetch_status >= 400) AS errors,
    round(avg(length(text)), 1) AS mean_characters,
    min(fetch_time)::TIMESTAMP AS first_seen,
    max(fetch_time)::TIMESTAMP AS last_seen
  FROM '{data}/pages/*.parquet'
  GROUP BY ALL
  HAVING count(*) >= 3
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
