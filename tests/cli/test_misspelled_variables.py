import pytest

import partita
from partita.duckdb_adapter.variables import check_variable_names
from tests.support.command import run_command


def test_command_refuses_a_misspelled_name(tmp_path):
    message = run_command("sql", "SELECT '%{host}%'", "--var", "hots=a", cwd=tmp_path, exit_code=2).stderr
    assert "no value for {host}, and does not use the given hots" in message


def test_session_refuses_a_misspelled_name():
    with partita.connect(slots=1) as session:
        rows = session.sql("SELECT 1 AS id")
        assert session.sql("FROM {rows}", rows=rows, unused=1).schema == {"id": "INTEGER"}
        with pytest.raises(partita.UsageError, match="hots"):
            session.sql("SELECT '{host}' FROM {0}", rows, hots="a")


@pytest.mark.parametrize(
    ("text", "names"),
    [
        ("SELECT '{text}', {day}", ["day"]),
        ("SELECT 1", ["day"]),
        ("SELECT 1 -- {old}", ["day"]),
        (r"SELECT regexp_matches(text, '\p{Han}')", ["day"]),
        (r"SELECT '{text}', regexp_matches(text, '\p{script}')", ["script"]),
    ],
)
def test_open_placeholder_or_unused_name_alone_is_accepted(text, names):
    check_variable_names(text, names)
    with pytest.raises(partita.UsageError, match="hots"):
        check_variable_names(f"SELECT '{{host}}' /* {{hots}} */; {text}", [*names, "hots"])
