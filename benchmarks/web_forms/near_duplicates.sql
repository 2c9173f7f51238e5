COPY (
  -- One page for each MinHash band, chosen by id.
  WITH representatives AS (
    SELECT minhash[1:4] AS band, min(id) AS id
    FROM '{data}/pages/*.parquet'
    WHERE language_score >= 0.65
    GROUP BY band
  )
  SELECT * EXCLUDE (minhash, warc_filename, warc_record_offset, warc_record_length) REPLACE (fetch_time::TIMESTAMP AS fetch_time)
  FROM '{data}/pages/*.parquet'
  WHERE id IN (SELECT id FROM representatives)
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
