-- Near-duplicate removal: keep a page only if it has the lowest perplexity in both of its MinHash bands.
COPY (
    WITH signatures AS (
        SELECT id, minhash, quality_signals['perplexity'] AS perplexity
        FROM read_parquet('{data}/pages/*.parquet') AS page
        WHERE fetch_status = 200 AND token_count > 30
          AND NOT EXISTS (
              SELECT * FROM read_parquet('{data}/blocklist/*.parquet') AS blocked
              WHERE blocked.url_key = regexp_replace(regexp_replace(lower(page.url), '/?([?#].*)?$', ''), '^https?://(www\.)?', '')
          )
    ),
    bands AS (
        SELECT id, perplexity, 0 AS band_index, minhash[1:4] AS band_key FROM signatures
        UNION ALL
        SELECT id, perplexity, 1, minhash[5:8] FROM signatures
    ),
    ranked_bands AS (
        SELECT id, ROW_NUMBER() OVER (PARTITION BY band_index, band_key ORDER BY perplexity, id) AS band_rank
        FROM bands
    )
    SELECT id, url, dump, language, token_count, quality_signals, text
    FROM read_parquet('{data}/pages/*.parquet')
    WHERE id IN (SELECT id FROM ranked_bands GROUP BY id HAVING MAX(band_rank) = 1)
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
