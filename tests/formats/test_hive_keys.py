"""A hive key replaces the stored column of its name, so the two must be equal."""

from pathlib import Path

import duckdb
import pytest

from partita.model.errors import PlanningError
from tests.support.inline import run_script
from tests.support.text_input import check_bad_file, run_query

FORMATS = ["parquet", "csv", "json"]


def write_partition(file_format, key_value, stored_sql, name="k"):
    Path(f"k={key_value}").mkdir()
    duckdb.execute(f"COPY (SELECT 1 AS id, {stored_sql} AS {name}) TO 'k={key_value}/0.{file_format}'")


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize(
    ("key_value", "stored_sql"),
    [
        ("2026-01-01", "TIMESTAMP '2026-01-01 08:00:00'"),
        ("en", "'en-US'"),
        ("en", "'EN'"),
        ("1", "1.25"),
        ("all", "3"),
        ("__HIVE_DEFAULT_PARTITION__", "'a'"),
    ],
)
def test_different_stored_value_is_refused(file_format, key_value, stored_sql):
    write_partition(file_format, key_value, stored_sql)
    for query in ("FROM {}", "SELECT id FROM {} WHERE k IS NULL AND k::VARCHAR = 'absent'"):
        check_bad_file(query.format(f"'k=*/*.{file_format}'"), 'column "k" holds .* hive_partitioning = false')
    assert run_query(f"SELECT id FROM 'k=*/*.{file_format}'") == [(1,)]


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize(
    ("key_value", "stored_sql"),
    [
        ("2026-01-01", "DATE '2026-01-01'"),
        ("2026-01-01", "TIMESTAMP '2026-01-01'"),
        ("2026-01-01 08%3A00%3A00", "TIMESTAMP '2026-01-01 08:00:00'"),
        ("20260101", "DATE '2026-01-01'"),
        ("a%2Fb", "'a/b'"),
        ("01", "1"),
        ("True", "true"),
        ("en", "NULL::VARCHAR"),
        ("__HIVE_DEFAULT_PARTITION__", "''"),
        ("NULL", "'NULL'"),
    ],
)
def test_equal_stored_value_is_read(file_format, key_value, stored_sql):
    write_partition(file_format, key_value, stored_sql)
    query = f"FROM 'k=*/*.{file_format}'"
    assert run_query(query) == duckdb.sql(query).fetchall()


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("first_name", ["k", "K", "other"])
def test_later_file_is_checked(file_format, first_name):
    write_partition(file_format, "a", "'a'", first_name)
    write_partition(file_format, "b", "'c'")
    options = ", union_by_name = true" * (file_format == "csv")
    query = f"SELECT k FROM read_{file_format}('k=*/*.{file_format}'{options})"
    check_bad_file(query, rf"""k=b/0\.{file_format}.*column "k" holds 'c'""")
    with pytest.raises(PlanningError, match="holds 'c'"):
        run_query("SELECT getvariable('keys')", f"SET VARIABLE keys = (SELECT list(k) FROM ({query}));")


def test_csv_column_that_the_schema_lacks_is_not_replaced_by_the_key():
    write_partition("csv", "a", "'a'", "other")
    Path("k=b").mkdir()
    Path("k=b/0.csv").write_text("id,other,k\n2,b,c\n")
    check_bad_file("SELECT k FROM 'k=*/*.csv'", r'k=b/0\.csv.*column "k" holds .c.')
    Path("k=b/0.csv").write_text("id,k,other\n2,b,c\n")
    assert sorted(run_query("SELECT k FROM 'k=*/*.csv'")) == [("a",), ("b",)]


@pytest.mark.parametrize(("key_value", "stored_sql"), [("1.6", "2"), ("2026-01-01 08%3A00", "DATE '2026-01-01'")])
def test_key_is_not_rounded_to_the_stored_type(key_value, stored_sql):
    write_partition("parquet", key_value, stored_sql)
    check_bad_file("FROM 'k=*/*.parquet'", 'column "k" holds')


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM t WHERE k = 'en'",
        "SELECT id FROM t WHERE k = 'en' LIMIT 1",
        "SELECT id FROM t WHERE k = 'en' UNION ALL (SELECT id FROM t LIMIT 1)",
        "SELECT id FROM t WHERE k LIKE '%n' AND k != 'de'",
        "SELECT id FROM t WHERE k = 'absent'",
    ],
)
def test_every_row_of_an_excluded_partition_is_checked(file_format, query):
    for key_value in ("ar", "de", "en"):
        write_partition(file_format, key_value, f"'{key_value}'")
    duckdb.execute(
        f"COPY (SELECT 1 AS id, if(range = 29999, 'en', 'de') AS k FROM range(30000)) TO 'k=de/1.{file_format}'"
    )
    query = f"WITH t AS (FROM 'k=*/*.{file_format}') {query}"
    check_bad_file(query, rf"k=de/1\.{file_format}.*holds 'en', which the directory k=de would replace")
    with pytest.raises(PlanningError, match="holds 'en'"):
        run_query("SELECT getvariable('total')", f"SET VARIABLE total = (SELECT sum(#1) FROM ({query}));")


@pytest.mark.parametrize("file_format", FORMATS)
def test_union_by_name_checks_a_key_that_only_an_excluded_file_stores(file_format):
    write_partition(file_format, "en", "'en'", "other")
    write_partition(file_format, "fr", "'en'", "K")
    query = f"SELECT id FROM read_{file_format}('k=*/*.{file_format}', union_by_name = true) WHERE k = 'en'"
    check_bad_file(query, "holds 'en', which the directory k=fr would replace")


@pytest.mark.parametrize(
    ("key_values", "stored_sql", "condition"),
    [
        (("1", "2"), "2.5::DOUBLE", "k = 2.5"),
        (("2026-01-01", "2026-01-02"), "TIMESTAMP '2026-01-02 08:00:00'", "k = TIMESTAMP '2026-01-02 08:00:00'"),
    ],
)
def test_filter_that_no_value_of_the_key_type_passes_is_checked(key_values, stored_sql, condition):
    write_partition("parquet", key_values[0], f"if(false, {stored_sql}, NULL)")
    write_partition("parquet", key_values[1], stored_sql)
    check_bad_file(f"SELECT id FROM 'k=*/*.parquet' WHERE {condition}", 'column "k" holds')


@pytest.mark.parametrize("file_format", FORMATS)
def test_excluded_file_with_an_equal_key_may_have_another_schema(file_format):
    write_partition(file_format, "de", "'de'")
    write_partition(file_format, "en", "'en'")
    Path("k=fr").mkdir()
    duckdb.execute(f"COPY (SELECT 1.5 AS id, 'fr' AS k, 2 AS added) TO 'k=fr/0.{file_format}'")
    options = {"parquet": "", "csv": ", files_to_sniff = 2", "json": ", maximum_sample_files = 2"}[file_format]
    assert run_query(f"FROM read_{file_format}('k=*/*.{file_format}'{options}) WHERE k = 'en'") == [(1, "en")]


@pytest.mark.parametrize("extension", [*FORMATS, "csv.gz", "json.gz"])
@pytest.mark.parametrize("select_list", ["1 AS id, 'de' AS K", "'de' AS k", "'de' AS k, 0.5 AS added, 'a' AS id"])
def test_key_that_only_an_excluded_file_stores_is_checked(extension, select_list):
    for index in range(40):  # More files than any reader samples.
        write_partition(extension, "de" if index == 0 else f"e{index}", "'de'", "other")
    Path("k=fr").mkdir()
    query = f"SELECT id FROM 'k=*/*.{extension}' WHERE k = 'de'"
    duckdb.execute(f"COPY (SELECT {select_list}) TO 'k=fr/0.{extension}'")
    check_bad_file(query, "holds 'de', which the directory k=fr would replace")
    with pytest.raises(PlanningError, match="holds 'de'"):
        run_query("SELECT getvariable('total')", f"SET VARIABLE total = (SELECT sum(id) FROM ({query}));")
    duckdb.execute(f"COPY (SELECT {select_list.replace('de', 'fr', 1)}) TO 'k=fr/0.{extension}'")
    assert run_query(query) == [(1,)]


@pytest.mark.parametrize("extension", [*FORMATS, "csv.gz", "json.gz", "csv.zst", "json.zst"])
@pytest.mark.parametrize("name", ["k", "other"])
def test_excluded_file_may_be_damaged(extension, name):
    for index in range(40):
        write_partition(extension, f"e{index}", f"'e{index}'", name)
    Path("k=fr").mkdir()
    duckdb.execute(f"COPY (SELECT hash(range) AS id, 'fr' AS {name} FROM range(9999)) TO 'k=fr/0.{extension}'")
    content = Path(f"k=fr/0.{extension}").read_bytes()
    end = content.rindex(b",", 0, len(content) // 2) if extension == "csv" else len(content) // 2
    for index, damaged in enumerate((content[:end], b"", b"\xff\0" * 99)):
        Path(f"k=fr/{index}.{extension}").write_bytes(damaged)
    assert run_query(f"SELECT id FROM 'k=*/*.{extension}' WHERE k = 'e0'") == [(1,)]


def test_excluded_csv_file_is_checked_if_the_others_have_no_delimiter():
    for key_value, content in (("de", "id\n1\n"), ("fr", "id;k\n2;de\n")):
        Path(f"k={key_value}").mkdir()
        Path(f"k={key_value}/0.csv").write_text(content)
    check_bad_file("SELECT id FROM 'k=*/*.csv' WHERE k = 'de'", "holds 'de', which the directory k=fr would replace")


def test_call_that_states_its_columns_opens_no_excluded_file():
    write_partition("json", "de", "'de'", "other")
    write_partition("json", "fr", "'de'")
    query = "FROM read_json('k=*/*.json', columns = {id: 'INTEGER'}) WHERE k = 'de'"
    job = run_script(f"COPY ({query}) TO '{Path('output').absolute()}' (FORMAT parquet)")
    assert [len(listing) for listing in job.planned_job.listings] == [1]


@pytest.mark.parametrize("file_format", FORMATS)
def test_stored_key_does_not_matter_in_a_file_that_another_key_excludes(file_format):
    for day, key_value, stored_value in ((1, "de", "de"), (1, "en", "en"), (2, "de", "en")):
        (directory := Path(f"day={day}/k={key_value}")).mkdir(parents=True)
        duckdb.execute(f"COPY (SELECT {day} AS id, '{stored_value}' AS k) TO '{directory}/0.{file_format}'")
    query = f"SELECT id FROM 'day=*/*/*.{file_format}' WHERE k = 'en'"
    check_bad_file(query, "holds 'en'")
    assert run_query(f"{query} AND day = 1") == [(1,)]
