-- Apply per-language confidence thresholds and sampling rates, prepend the title, and assign a split by digest.
CREATE OR REPLACE TEMP MACRO get_hash_bucket(hash_input, bucket_count) AS
  ('0x' || substr(md5(hash_input), 1, 7))::INTEGER % bucket_count;

COPY (
  SELECT
    p.id AS document_id,
    CASE WHEN p.title IS NULL THEN p.text ELSE '# ' || trim(p.title) || chr(10) || chr(10) || p.text END AS text,
    CASE get_hash_bucket(p.content_digest, 200) WHEN 0 THEN 'test' WHEN 1 THEN 'validation' ELSE 'train' END AS split,
    struct_pack(url := p.url, language := p.language, crawl_month := strftime(p.fetch_time, '%Y-%m')) AS metadata
  FROM read_parquet('{data}/pages/*.parquet') p
  JOIN (VALUES ('en', 0.85, 60), ('ru', 0.80, 40), ('zh', 0.80, 50), ('ja', 0.75, 80),
               ('ar', 0.70, 90), ('hi', 0.70, 100), ('el', 0.65, 100)
       ) mixture(language, minimum_confidence, sample_percent)
    ON mixture.language = p.language AND p.language_score >= mixture.minimum_confidence
  WHERE p.fetch_status = 200
    AND get_hash_bucket(p.id, 100) < mixture.sample_percent
    AND NOT (rtrim(regexp_replace(string_split_regex(lower(p.url), '[?#]')[1], '^https?://(www\.)?', ''), '/')
             = ANY (SELECT DISTINCT url_key FROM read_parquet('{data}/blocklist/*.parquet')))
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
