CREATE MACRO normalize_url(url) AS
  rtrim(regexp_replace(split_part(split_part(lower(url), '#', 1), '?utm_', 1), '^https?://(www\.)?', ''), '/');

CREATE VIEW pages AS SELECT normalize_url(url) AS url_key, * FROM read_parquet('{data}/pages/*.parquet');
CREATE VIEW blocklist AS FROM read_parquet('{data}/blocklist/*.parquet');
CREATE VIEW numbered AS SELECT *, row_number() OVER (PARTITION BY url_key ORDER BY fetch_time DESC, id) AS n FROM pages;
CREATE VIEW newest AS SELECT * EXCLUDE (n) FROM numbered WHERE n < 2;
CREATE VIEW good AS FROM newest WHERE fetch_status = 200 AND quality_signals.score >= 0.3 AND strlen(text) >= 200;

COPY (
  FROM good WHERE (SELECT count(*) FROM blocklist WHERE blocklist.url_key = good.url_key) = 0
) TO '{output}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);
