-- Keep recently modified pages whose line spans mostly score 0.3 or more, truncated to 8000 characters, newest first.
CREATE OR REPLACE VIEW recent_pages AS
  SELECT *, rtrim(split_part(split_part(split_part(lower(url), '://', 2), '?', 1), '#', 1), '/') AS host_and_path
  FROM read_parquet('{data}/pages/*.parquet')
  WHERE date_diff('day', last_modified, fetch_time::DATE) <= 730
    AND fetch_redirect IS NULL AND fetch_status NOT IN (404, 500);

COPY (
  SELECT id, url, language, last_modified,
    left(replace(text, chr(160), ' '), 8000) AS text,
    len(quality_signals.line_spans) AS span_count,
    len(list_filter(quality_signals.line_spans, lambda span: span.score >= 0.3)) AS accepted_span_count,
    coalesce(content_truncated, false) OR length(recent_pages.text) > 8000 AS is_truncated
  FROM recent_pages
  ANTI JOIN read_parquet('{data}/blocklist/*.parquet') blocklist
    ON blocklist.url_key = if(starts_with(host_and_path, 'www.'), host_and_path[5:], host_and_path)
  WHERE quality_signals.bucket != 'tail' AND span_count > 0 AND 2 * accepted_span_count > span_count
  ORDER BY last_modified DESC, id
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
