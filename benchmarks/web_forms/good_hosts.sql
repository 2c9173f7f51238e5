COPY (
  -- Pages of hosts that have enough pages and few errors.
  WITH pages AS (FROM '{data}/pages/*.parquet'), hosts AS (
    SELECT url_host_name, count(*) AS page_count, count_if(fetch_status >= 400) AS error_count
    FROM pages
    GROUP BY url_host_name
  )
  SELECT p.id, p.url, p.title, p.text, p.language
  FROM pages p JOIN hosts h USING (url_host_name)
  WHERE h.page_count >= 5 AND h.error_count * 10 < h.page_count AND p.fetch_status = 200
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
