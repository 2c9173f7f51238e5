-- Gopher-style word count, word length, symbol and repetition filters for English, Arabic and Hindi.
copy (
  with candidates as (
    select id, url, language, text,
           rtrim(regexp_replace(lower(url), '^https?://(?:www\.)?([^?#]*).*$', '\1'), '/') as url_key
    from read_parquet('{data}/pages/*.parquet')
    where fetch_status = 200 and content_mime_type <> 'application/pdf' and language in ('en', 'ar', 'hi')
  ),
  tokenized as (
    select *, string_split(text, ' ') as words
    from candidates anti join read_parquet('{data}/blocklist/*.parquet') using (url_key)
  ),
  measured as (
    select * exclude (words, url_key),
           len(words) as word_count,
           (length(text) - len(words) + 1) / len(words) as mean_word_length,
           len(list_distinct(words[1:50])) as distinct_prefix_word_count
    from tokenized
  )
  select * from measured
  where word_count between 50 and 10000
    and mean_word_length between 2 and 10
    and distinct_prefix_word_count >= 36
    and not contains(text, '#####')
    and text not like '%lorem ipsum%'
) to '{output}' (format parquet, compression zstd)
