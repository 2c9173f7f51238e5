COPY (
  -- The newest text of each URL that is not blocked, with its fetch history.
  WITH history AS (
    SELECT
      regexp_extract(lower(url), '^https?://(?:www\.)?([^?#]*?)/?(?:[?#].*)?$', 1) AS url_key,
      arg_max(text, (fetch_time, id)) AS text,
      arg_max(language, (fetch_time, id)) AS language,
      count(*) AS fetches,
      min(fetch_time)::TIMESTAMP AS first_fetch,
      max(fetch_time)::TIMESTAMP AS last_fetch
    FROM '{data}/pages/*.parquet'
    WHERE fetch_status = 200
    GROUP BY 1
  )
  SELECT * FROM history ANTI JOIN '{data}/blocklist/*.parquet' USING (url_key)
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
