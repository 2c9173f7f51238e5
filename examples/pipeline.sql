-- Turns a crawl into training shards. docs/guide/pipeline.md explains each step.
-- Run with --functions examples/pipeline_functions.py --shards 16 --shuffle-seed 1.
CREATE MACRO normalize_url(url) AS
  rtrim(regexp_replace(split_part(split_part(lower(url), '#', 1), '?utm_', 1), '^https?://(www\.)?', ''), '/');
-- In scripts without spaces, each character counts as a word.
CREATE MACRO separate_characters(text) AS
  regexp_replace(text, '[\p{Han}\p{Hiragana}\p{Katakana}\p{Thai}\p{Lao}\p{Khmer}\p{Myanmar}]', ' \0 ', 'g');
CREATE MACRO simplify_text(text) AS separate_characters(regexp_replace(lower(text), '[^\pL\pM\pN ]+', ' ', 'g'));
CREATE MACRO hash_words(text) AS [hash(word) FOR word IN string_split(simplify_text(text), ' ') IF word <> ''];
CREATE MACRO hash_ngrams(words) AS
  [hash([words[j] FOR j IN range(i, i + 13)]) FOR i IN generate_series(1, len(words) - 12)];

-- A shared cluster retains these columns, and computes them only for new files.
CREATE TABLE pages AS
  SELECT *, normalize_url(url) AS url_key, md5_number(text) AS text_hash, hash_bands(hash_words(text)) AS bands,
    [hash(line) FOR line IN string_split(text, chr(10))] AS line_hashes
  FROM read_parquet('{data}/pages/*.parquet')
  WHERE status = 200;

-- 1. The newest page of each URL, unless it is blocked, and then the first page of each text.
CREATE TABLE newest AS
  FROM pages QUALIFY row_number() OVER (PARTITION BY url_key ORDER BY fetched_at DESC, page_id) = 1;
CREATE TABLE allowed AS FROM newest ANTI JOIN read_parquet('{data}/blocklist/*.parquet') USING (url_key);
CREATE TABLE unique_pages AS FROM allowed QUALIFY row_number() OVER (PARTITION BY text_hash ORDER BY page_id) = 1;

-- 2. Near-duplicates: the smallest page of each connected component of pages that share a MinHash band.
CREATE TABLE links AS
  SELECT DISTINCT page_id, min(page_id) OVER (PARTITION BY band) AS neighbor_id
  FROM (SELECT page_id, unnest(bands) AS band FROM unique_pages)
  QUALIFY neighbor_id < page_id;
CREATE TABLE edges AS FROM links UNION ALL SELECT neighbor_id, page_id FROM links;
-- FastSV: a page and its parent both take the smallest grandparent among the page and its neighbors.
CREATE TABLE components AS
  WITH RECURSIVE parents(page_id, parent_id) USING KEY (page_id, min(parent_id)) AS (
    SELECT page_id, least(page_id, neighbor_id) FROM edges
    UNION (
      WITH ancestors AS (
        SELECT child.*, parent.parent_id AS grandparent_id
        FROM recurring.parents AS child JOIN recurring.parents AS parent ON parent.page_id = child.parent_id)
      SELECT unnest([page.page_id, page.parent_id]), least(page.grandparent_id, neighbor.grandparent_id) AS smallest_id
      FROM edges JOIN ancestors AS page USING (page_id) JOIN ancestors AS neighbor ON neighbor.page_id = neighbor_id
      WHERE smallest_id < page.parent_id))
  FROM parents;
CREATE TABLE distinct_pages AS
  FROM unique_pages ANTI JOIN (FROM components WHERE parent_id < page_id) USING (page_id);

-- 3. Removes each line that occurs more than 10 times.
CREATE TABLE repeated_lines AS
  SELECT page_id, list(line_hash) AS repeated_hashes
  FROM (
    FROM (SELECT page_id, unnest(line_hashes) AS line_hash FROM distinct_pages)
    QUALIFY count(*) OVER (PARTITION BY line_hash) > 10)
  GROUP BY page_id;
CREATE TABLE trimmed AS
  SELECT page_id, url, language, array_to_string(
    [line FOR line IN string_split(text, chr(10)) IF list_contains(repeated_hashes, hash(line)) IS NOT TRUE], chr(10)
  ) AS text
  FROM distinct_pages LEFT JOIN repeated_lines USING (page_id);

-- 4. Drops each page that shares 13 consecutive words with the test set.
CREATE TABLE test_ngrams AS
  SELECT unnest(hash_ngrams(words)) AS ngram FROM (SELECT hash_words(text) AS words FROM '{data}/test_set.parquet');
CREATE TABLE contaminated AS
  FROM (SELECT page_id, unnest(hash_ngrams(words)) AS ngram FROM (SELECT page_id, hash_words(text) AS words FROM trimmed))
  SEMI JOIN test_ngrams USING (ngram);
CREATE TABLE clean AS FROM trimmed ANTI JOIN contaminated USING (page_id) WHERE text <> '';

-- 5. Each language gets its weight's share of a budget of half the pages. A rate of 1.3 repeats 30% of the pages.
CREATE TABLE weights (language VARCHAR, weight DOUBLE);
INSERT INTO weights VALUES ('en', 0.5), ('de', 0.2), ('fr', 0.15), ('zh', 0.15);
SET VARIABLE page_budget = (SELECT count(*) / 2 FROM clean);
CREATE TABLE rates AS
  SELECT language, weight * getvariable('page_budget') / page_count AS rate
  FROM (SELECT language, count(*) AS page_count FROM clean GROUP BY language) JOIN weights USING (language);
CREATE TABLE mixed AS
  SELECT page_id, url, language, text, unnest(range(floor(rate + hash(page_id) / 2 ** 64)::INTEGER)) AS epoch
  FROM clean JOIN rates USING (language);

COPY mixed TO '{output}' (FORMAT json, COMPRESSION zstd);
