-- Drops pages whose URL is blocked, or whose host is a blocked domain or one of its subdomains.
CREATE MACRO normalize_url(url) AS
  rtrim(regexp_replace(split_part(split_part(lower(url), '#', 1), '?utm_', 1), '^https?://(www\.)?', ''), '/');
CREATE MACRO split_host(url) AS string_split(regexp_extract(lower(url), '://(?:[^/?#]*@)?([^/:?#]+)', 1), '.');
CREATE MACRO list_domains(labels) AS [array_to_string(labels[i:], '.') FOR i IN generate_series(1, len(labels))];

COPY (
  WITH pages AS (FROM read_parquet('{data}/pages/*.parquet')),
  hosts AS (SELECT page_id, split_host(url) AS labels FROM pages),
  domains AS (SELECT page_id, unnest(list_domains(labels)) AS domain FROM hosts),
  blocked AS (FROM domains SEMI JOIN read_csv('{data}/blocked_domains.csv', header = true) USING (domain))
  FROM pages
  ANTI JOIN read_parquet('{data}/blocklist/*.parquet') ON url_key = normalize_url(url)
  ANTI JOIN blocked USING (page_id)
) TO '{output}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);
