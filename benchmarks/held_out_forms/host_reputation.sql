-- Drop blocklisted pages, and hosts with at least 5 captures of which over 40% are blocklisted or over 25% failed.
COPY (
  WITH flagged_pages AS (
    SELECT *,
      regexp_replace(url_host_name, '^www\.', '') AS host,
      host || rtrim(regexp_extract(lower(url), '://[^/]+([^?#]*)', 1), '/') AS page_key,
      page_key IN (SELECT url_key FROM read_parquet('{data}/blocklist/*.parquet')) AS is_blocked
    FROM read_parquet('{data}/pages/*.parquet')
  ), rejected_hosts AS (
    SELECT host
    FROM flagged_pages
    GROUP BY host
    HAVING count(*) >= 5
      AND (5 * count(*) FILTER (WHERE is_blocked) > 2 * count(*)
        OR 4 * count(*) FILTER (WHERE fetch_status >= 400) > count(*))
  )
  SELECT id, host, url, dump, fetch_time::TIMESTAMP AS fetched_at, content_languages, headers, text
  FROM flagged_pages
  ANTI JOIN rejected_hosts USING (host)
  WHERE NOT is_blocked AND fetch_status = 200
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
