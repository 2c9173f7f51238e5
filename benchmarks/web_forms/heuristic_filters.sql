COPY (
  -- Rules on each page alone, with e-mail addresses masked.
  SELECT
    id, url, language, headers['content-type'] AS content_type, fetch_time::DATE AS fetch_date,
    regexp_replace(text, '[\w.+-]+@[\w-]+\.[\w.]+', '<EMAIL>', 'g') AS text
  FROM '{data}/pages/*.parquet'
  WHERE fetch_status = 200
    AND token_count BETWEEN 50 AND 20000
    AND length(text) / token_count BETWEEN 2 AND 10
    AND text NOT ILIKE '%lorem ipsum%'
    AND quality_signals.perplexity < 700
    AND coalesce(list_min([s.score FOR s IN quality_signals.line_spans]), 1) > 0.02
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
