-- Redact email addresses and international phone numbers in English, Russian and Greek pages.
CREATE OR REPLACE MACRO redact_contacts(content) AS
  regexp_replace(
    regexp_replace(content, '[A-Za-z0-9._%+-]+@[A-Za-z0-9.-]+\.[A-Za-z]+', '<EMAIL>', 'g'),
    '\+[0-9][0-9 ()-]+[0-9][0-9][0-9]', '<PHONE>', 'g');

COPY (
  FROM read_parquet('{data}/pages/*.parquet')
  SELECT
    id,
    url.split_part('?', 1) AS source_url,
    language,
    redact_contacts(coalesce(title, '')) AS title,
    redact_contacts(text) AS text,
    struct_pack(filename := warc_filename, record_offset := warc_record_offset, record_length := warc_record_length) AS warc,
  WHERE language IN ('en', 'ru', 'el')
    AND language_score > 0.65
    AND fetch_status = 200
    AND headers['content-type'] LIKE 'text/%'
    AND url.lower().regexp_extract('://(www\.)?([^?#]*)', 2).rtrim('/') NOT IN (FROM read_parquet('{data}/blocklist/*.parquet') SELECT url_key)
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
