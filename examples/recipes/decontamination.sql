-- Drops each page that shares 13 consecutive words with the test set, whatever their case and punctuation.
CREATE MACRO hash_words(text) AS
  [hash(word) FOR word IN string_split(regexp_replace(lower(text), '[^\pL\pM\pN ]+', ' ', 'g'), ' ') IF word <> ''];
CREATE MACRO hash_ngrams(words) AS [hash(words[i : i + 12]) FOR i IN generate_series(1, len(words) - 12)];

COPY (
  WITH pages AS (FROM read_parquet('{data}/pages/*.parquet')),
  test_ngrams AS (
    SELECT unnest(hash_ngrams(words)) AS ngram FROM (SELECT hash_words(text) AS words FROM '{data}/test_set.parquet')
  ),
  page_ngrams AS (
    SELECT page_id, unnest(hash_ngrams(words)) AS ngram FROM (SELECT page_id, hash_words(text) AS words FROM pages)
  )
  FROM pages ANTI JOIN (FROM page_ngrams SEMI JOIN test_ngrams USING (ngram)) USING (page_id)
) TO '{output}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);
