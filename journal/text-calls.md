# Faster forms of calls on text

## Problem

Jobs whose time goes to expressions ran at DuckDB's speed, because both use its functions. By `perf`,
`regexp_replace(text, '\s+', ' ', 'g')` took 58% of one web job's CPU time, `ILIKE` 15% of another's, and masking e-mail
addresses 8 to 11% of two.

## Options

CPU seconds on one thread of a busy machine, single runs: 8,000 texts (27 MB, mostly not ASCII; 30 MB of ASCII), or 320,000 URLs.

| Call | Web | Crawl | Other form | Web | Crawl | Used |
|---|---|---|---|---|---|---|
| `text ILIKE '%lorem ipsum%'` | 0.229 | 0.057 | A regular expression with a class for each letter | 0.025 | 0.022 | Yes |
| The same, starting with `i` | | | The class includes U+0130, so RE2 has no prefix to search for | 0.107 | 0.117 | No |
| Replace `\s+` by a space | 0.896 | 0.813 | Do not match a single space | 0.157 | 0.127 | Yes |
| Replace an e-mail pattern | 0.158 | 0.130 | Test `contains(text, '@')` first | 0.014 | 0.018 | Yes |
| `len(string_split(text, ' '))` | 0.171 | 0.185 | The difference in length after `replace` | 0.136 | 0.164 | No |
| Two nested `split_part(..., 1)` | 0.106 | 0.168 | Without the macro's NULL test | 0.108 | 0.119 | Yes |

No text of either corpus has an `@`, so that row is the best case. If all had one, the test would add about a tenth.

`(?i)` was rejected for `ILIKE`: it equates U+017F with `s`, which `lower` does not. A test enumerates all code points for
the two whose lower case is ASCII. The rewrites depend on no estimate, so they change no fingerprint between nights.

## `trim`

`trim` and `rtrim` with one argument decode the whole string, which costs about as much as compressing it. `ltrim` stops early, and
a regular expression that is anchored at the end removes the rest. A test compares its 17 space characters with DuckDB's over all code points.

| Nanoseconds per value | `trim` | `ltrim` and the expression | The same, only above 64 bytes |
|---|---|---|---|
| Web text, 3.3 kB | 16,565 | 7,272 | 6,889 |
| ASCII text, 3.9 kB | 20,815 | 1,580 | 1,806 |
| Titles, 70 bytes | 160 | 275 | 297 |
| URLs, 62 bytes | 354 | 147 | 303 |
| Language codes | 37 | 112 | 40 |

So a column's values of up to 256 bytes keep `trim`. A computed argument always gets the expression, which costs a short value about 0.1 µs.

| Wall; CPU seconds on 6 cores, with equal outputs | Before | After |
|---|---|---|
| Copy `trim(text)` of 1.4 GB of ASCII (DuckDB: 6.8, 7.0, 6.7) | 7.1, 6.8, 6.8; 37 | 4.7, 4.5, 4.6; 24 |
| The same for 1.6 GB of the web corpus | 7.4, 7.5, 7.3; 40 | 6.1, 6.2, 6.2; 33 |
| Web `short_documents`, which trims only short texts | 3.5, 3.7; 16 | 3.5, 3.5; 16 |
