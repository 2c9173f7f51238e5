"""The faster forms of calls on text return DuckDB's values."""

import random

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from partita.duckdb_adapter.workarounds import simplify_text_calls
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

PIECES = [*" \t\n\f\r\v\0\xa0@#<>/.^[]aAsſSiİIıkKK", "  ", "as", "AS", "a@b.c", "é"]  # noqa: RUF001
CHARACTERS = "SELECT chr(range::INTEGER) AS c FROM (FROM range(55296) UNION ALL FROM range(57344, 1114112))"
SIMPLIFIED = [
    "rtrim(text, '/^ ')",
    *(f"{name}({text})" for name in ("trim", "rtrim") for text in ("text", "text || '\u3000'")),
    *(
        f"text {operator} '%{part}%'"
        for operator in ("ILIKE", "NOT ILIKE")
        for part in ("as", "aSi", "ask", ".^", "a ")
    ),
    *(f"regexp_replace(text, '{spaces}+', ' ', 'g')" for spaces in (r"\s", " ", r"[ \t]", r"[\n\r]", r"[\s ]")),
    *(f"regexp_replace(text, '{pattern}', 'x', 'g')" for pattern in (r"[\w.+-]+@[\w-]+\.[\w.]+", "<[^>]*>", "#?a*/")),
    "regexp_replace(text, '.@', '')",
    "split_part(text, '#', 1)",
]
UNCHANGED = [
    *(f"text ILIKE '{pattern}'" for pattern in ("%a_s%", "as%", "%as%a%", "%is%", "%aé%", r"%a\%")),
    *(
        f"regexp_replace(text, '{pattern}', 'x', 'g')"
        for pattern in ("@?", "@|a", "[@a]", "@{0}", "[^]@]", "(@)*", r"\s+")
    ),
    r"regexp_replace(text, '\s+', ' ')",
    "regexp_replace(text, 'a@', 'x', 'l')",
    "split_part(text, '#', 2)",
    "split_part(text, '', 1)",
]


def test_simplified_calls_match_duckdb(tmp_path, monkeypatch):
    generator = random.Random(0)
    texts = [None, *("".join(generator.choices(PIECES, k=generator.randrange(8))) for _ in range(3000))]
    texts += [f"{text}{' x' * 130}{text}" for text in texts[1:500]] + [" " * 300]
    pq.write_table(pa.table({"text": texts}), tmp_path / "input.parquet")
    simplify_call, changed_calls = simplify_text_calls._simplify_call, []

    def record_call(call):
        result = simplify_call(call)
        changed_calls.extend([call.sql] * (result is not call))
        return result

    monkeypatch.setattr(simplify_text_calls, "_simplify_call", record_call)
    values = ", ".join(f"{value} AS value{index}" for index, value in enumerate(SIMPLIFIED + UNCHANGED))
    text = f"COPY (SELECT text, {values} FROM '{tmp_path}/input.parquet') TO '{{output}}' (FORMAT parquet)"
    variables = {"output": f"{tmp_path}/output"}
    run_script(text, variables=variables)
    assert len(changed_calls) == len(SIMPLIFIED), changed_calls
    assert assert_matches_duckdb(text, tmp_path / "output", variables) == len(texts)


def test_class_of_spaces_has_exactly_the_trimmed_characters():
    is_space = f"regexp_matches(c, '[{simplify_text_calls._SPACES}]')"
    differs = " OR ".join(f"({name}(c) = '') <> {is_space}" for name in ("trim", "ltrim", "rtrim"))
    assert duckdb.sql(f"SELECT unicode(c) FROM ({CHARACTERS}) WHERE {differs}").fetchall() == []


def test_only_two_other_characters_have_an_ascii_lower_case():
    rows = duckdb.sql(f"SELECT lower(c), unicode(c) FROM ({CHARACTERS}) WHERE strlen(lower(c)) = 1 AND strlen(c) > 1")
    rows = rows.fetchall()
    assert {letter: rf"\x{{{code:x}}}" for letter, code in rows} == simplify_text_calls._NON_ASCII_CAPITALS
