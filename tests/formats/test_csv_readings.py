"""A CSV file with two readings is refused if the file or the script suggests the one that DuckDB does not take."""

import csv
import io
from pathlib import Path

import duckdb
import pytest

from partita.model.errors import BadFileError, PlanningError
from tests.support.command import run_command
from tests.support.text_input import check_bad_file, run_query, write_files

WORDS = "(VALUES ('spam'), ('scam'), ('news')) AS words(term)"
BLOCKLIST_QUERIES = [
    ("", f"FROM {WORDS} WHERE term NOT IN (FROM read_csv('0.csv'{{}}))"),
    ("", f"FROM {WORDS} ANTI JOIN read_csv('0.csv'{{}}) AS blocked(term) USING (term)"),
    ("", f"WITH blocked(term) AS (FROM read_csv('0.csv'{{}})) FROM {WORDS} ANTI JOIN blocked USING (term)"),
    ("", f"FROM {WORDS} EXCEPT FROM read_csv('0.csv'{{}})"),
    ("", f"SELECT term AS column0 FROM {WORDS} WHERE column0 NOT IN (SELECT column0 FROM read_csv('0.csv'{{}}))"),
    (
        "SET VARIABLE blocked = (SELECT list(#1) FROM read_csv('0.csv'{}));",
        f"FROM {WORDS} WHERE NOT list_contains(getvariable('blocked'), term)",
    ),
]


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize(("setup", "query"), BLOCKLIST_QUERIES)
def test_first_word_is_no_header_if_the_script_does_not_name_it(setup, query):
    write_files("csv", "spam\nscam\n")
    with pytest.raises(PlanningError, match=r"(?i)pass header = false"):
        run_query(query.format(""), setup.format(""))
    assert run_query(query.format(", header = false"), setup.format(", header = false")) == [("news",)]


@pytest.mark.parametrize(
    ("contents", "query"),
    [
        (["spam\nscam\n"], "FROM read_csv('0.csv'{})"),
        (["spam\nscam\n"], "SELECT count(*) FROM read_csv('0.csv'{})"),
        (["spam\nscam\n", ""], "FROM read_csv('*.csv'{}) AS t(term)"),
        (["spam\nscam\n", "spam\njunk\nscam\n"], "FROM read_csv('?.csv'{}) AS t(term) ORDER BY ALL"),
        (["intranet\na.test\nb.test\n"], "FROM read_csv('0.csv'{}) AS t(host)"),
        (["webhost\na.test\nb.test\n"], "FROM read_csv('0.csv'{})"),
        (["casino\nhttps://a.test/\n"], "FROM read_csv('0.csv'{}) AS t(url)"),
        (["spam,en\nscam,de\n"], "SELECT term FROM read_csv('0.csv'{}) AS t(term, language)"),
        (["a\nthe\n"], "SELECT a.term FROM read_csv('0.csv'{}) AS a(term)"),
        (["from\nthe\n"], "SELECT term FROM read_csv('0.csv'{}) AS t(term)"),
        (["lower\nthe\n"], "SELECT lower(term) AS word FROM read_csv('0.csv'{}) AS t(term)"),
    ],
)
def test_first_line_of_a_list_is_never_dropped(contents, query):
    write_files("csv", *contents)
    with pytest.raises(PlanningError, match=r"may be a row or a header.*Pass header = false"):
        run_query(query.format(""))
    query = query.format(", header = false")
    assert run_query(query) == duckdb.sql(query.replace("*.csv", "0.csv")).fetchall()


@pytest.mark.parametrize(
    ("contents", "query"),
    [
        (["word\nspam\n"], "SELECT word FROM '0.csv'"),
        (["word\nspam\n"], "SELECT count(list.word) FROM '0.csv' AS list"),
        (["word\nspam\n"], "SELECT word.upper() AS term FROM '0.csv'"),
        (["page\na.test\n"], "SELECT page FROM '0.csv'"),
        (["url\nhttps://a.test/\n"], "FROM '0.csv'"),
        (["blocked_host\na.test\n"], "SELECT count(*) FROM '0.csv'"),
        (["name,city\nAda,Paris\n"], "SELECT name, #2 AS town FROM '0.csv'"),
        (["Host name,Reason\na.test,spam\n"], "FROM '0.csv' AS t(x, y)"),
        (["Bad word\nspam\n"], """SELECT upper("bad WORD") AS term FROM '0.csv'"""),
        (["word\nspam\n"], "FROM read_csv('0.csv', header = true) AS t(term)"),
        (["word\nspam\n", "word\nscam\n"], "FROM '*.csv' AS t(term)"),
        (["Domain\na.test\nb.test\n"], "FROM '0.csv' AS t(host)"),
        (["id\n7\n"], "FROM '0.csv' AS t(number)"),
        (["w,n\na,1\n"], "FROM read_csv('0.csv', columns = {w: VARCHAR, n: SMALLINT})"),
        (["w,n\na,1\n"], "SELECT x, y FROM read_csv('0.csv', names = [x, y], types = [VARCHAR, DOUBLE])"),
        (["w,n\na,1\nNA,2\n"], "FROM read_csv('0.csv', types = {n: VARCHAR}, nullstr = [NA])"),
    ],
)
def test_header_and_bare_options_are_read_as_in_duckdb(contents, query):
    write_files("csv", *contents)
    assert run_query(query) == duckdb.sql(query).fetchall()


def test_default_column_name_suggests_a_file_without_header():
    write_files("csv", "spam,en\nscam,de\n")
    with pytest.raises(PlanningError, match="pass header = false"):
        run_query("SELECT column0 FROM '0.csv'")


def test_different_first_lines_suggest_files_without_header():
    write_files("csv", "spam\nscam\n", "junk\nfraud\n")
    check_bad_file("FROM '*.csv'", "Pass header = false")


@pytest.mark.parametrize("row_count", [1, 300_000])
@pytest.mark.parametrize(
    ("delimiter", "field", "remedy", "expected"),
    [
        (",", r'"C:\\a, b"', r"escape = '\'", r"C:\a, b"),
        (",", r'"a, b\\"', r"escape = '\'", "a, b\\"),
        ("\t", '"a\t\\\\b"', r"escape = '\'", "a\t\\b"),
        (",", r'"a, \\ b"', "escape = '\"'", r"a, \\ b"),
        ("\t", '"cat"', "quote = ''", '"cat"'),
        ("\t", '"To be or not"', "quote = ''", '"To be or not"'),
    ],
)
def test_quoted_value_with_two_readings_is_refused(row_count, delimiter, field, remedy, expected):
    write_files("csv", f"n{delimiter}w\n" + f"1{delimiter}dog\n" * row_count + f"2{delimiter}{field}\n")
    with pytest.raises(PlanningError if row_count == 1 else BadFileError, match=f"two readings. Pass {remedy[:5]}"):
        run_query("SELECT w FROM '0.csv' WHERE n = 2")
    assert run_query(f"SELECT w FROM read_csv('0.csv', {remedy}) WHERE n = 2") == [(expected,)]


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_NONNUMERIC, csv.QUOTE_ALL])
@pytest.mark.parametrize("delimiter", ",\t")
@pytest.mark.parametrize("values", [["cat", "a\tb, c", 5], [r"\\host\a, b", "cat"], ['a "b"', "c,\t\\\\d"]])
def test_export_of_python_is_accepted(values, delimiter, quoting):
    writer = csv.writer(text := io.StringIO(), delimiter=delimiter, quoting=quoting)
    writer.writerows([("n", "w"), *enumerate(values)])
    write_files("csv", text.getvalue())
    assert run_query("SELECT w FROM '0.csv'") == [(str(value),) for value in values]


@pytest.mark.parametrize(
    "content",
    [
        'n\tw\r\n1\t"a, b"\r\n2\tcat\r\n',  # Excel
        'n\tw\n1\t"#a"\n2\tcat, dog\n3\t""\n',  # DuckDB
        '1\t"cat"\n2\tNA\n',  # R without a header
        '"n"\t"w"\n1\t"cat"\n2\tdog\n',
        'n\tw\n1\t"cat"\n2\t"5"" disk"\n3\tdog\n',
    ],
)
def test_tsv_quotes_that_a_writer_needs_are_removed(content):
    write_files("csv", content)
    assert run_query("FROM '0.csv'") == duckdb.sql("FROM read_csv('0.csv', quote = '\"', comment = '')").fetchall()


@pytest.mark.parametrize(
    "content",
    [
        *(f"n\tw\n1\t{field}\n2\tcat\n" for field in ('"Hello, world"', '"a; b"', '"NA"', '" a"', '"1984"')),
        'n\tw\n1\t"cat"\n2\t"dog"\n',
        '1\ten\t"cat"\n2\tde\t"dog"\n',
        'n\tv\tw\r\n1\ta, b\t"c, d"\r\n',
        'n\tw\n1\t"#a"\n' + "2\tcat\n" * 300_000 + "3\tC#\n",
    ],
    ids=lambda content: content[:30],
)
def test_tsv_quotes_that_no_writer_explains_are_refused(content):
    write_files("csv", content)
    check_bad_file("FROM '0.csv'", "two readings. Pass quote = ''")


def test_doubled_quote_proves_the_quoting_of_the_other_files():
    write_files("csv", 'n,w\n1,"a, \\\\b"\n', 'n,w\n2,"5"" disk"\n')
    assert run_query("FROM '*.csv'") == [(1, r"a, \\b"), (2, '5" disk')]


def test_explain_prints_the_chosen_reading(tmp_path):
    write_files("csv", 'spam\ten\nscam\t"#de"\n')
    Path("job.sql").write_text("COPY (SELECT spam, en FROM '0.csv') TO 'output' (FORMAT parquet)")
    output = run_command("explain", "job.sql", cwd=tmp_path).stdout
    assert "header = true" in output
    assert "quote = '\"'" in output
