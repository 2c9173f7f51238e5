-- Annealing set: pages at or above the 90th percentile of the quality score in their language.
copy (
    with allowed_pages as (
        select p.*
        from read_parquet('{data}/pages/*.parquet') p
        anti join read_parquet('{data}/blocklist/*.parquet') b
            on b.url_key = rtrim(regexp_extract(lower(p.url), '^https?://(?:www\.)?([^?#]+)', 1), '/')
    ),

    thresholds as (
        select language, quantile_disc(quality_signals.score, 0.9) as minimum_score
        from read_parquet('{data}/pages/*.parquet')
        where fetch_status = 200
        group by 1
    )

    select id, url, dump, language, text, token_count, quality_signals.score as quality_score, minimum_score
    from allowed_pages
    join thresholds using (language)
    where quality_signals.score >= minimum_score
      and fetch_status < 400
) to '{output}' (format parquet, compression zstd)
