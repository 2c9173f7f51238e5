"""What the errors of the Python API name."""

import pytest

import partita
from partita.api.error_messages import replace_option_names


@pytest.mark.parametrize(
    ("message", "expected"),
    [
        ("Use --overwrite or --append.", "Use overwrite=True or append=True."),
        ("resume it with --max-bad-files 3.", "resume it with max_bad_files=3."),
        ("Pass resume=True (--resume) if", "Pass resume=True if"),
        ("pass --var day=VALUE", "pass a query argument day=VALUE"),
        *((text, text) for text in ("`partita gc --force`", "/data/a--force", "--forced", "a larger --task-memory")),
    ],
)
def test_options_become_parameters(message, expected):
    assert replace_option_names(message) == expected


def test_errors_of_sessions_datasets_and_jobs_name_parameters(session, pages, workspace, tmp_path):
    with pytest.raises(partita.PlanningError, match="pass a query argument day=VALUE"):
        session.read_parquet("{day}/*.parquet")
    pages.write_parquet(tmp_path / "written")
    with pytest.raises(partita.PlanningError, match="use overwrite=True"):
        pages.write_parquet(tmp_path / "written")
    (workspace.directory / "pages/9.parquet").write_text("damaged")
    with pytest.raises(partita.JobFailedError, match="with max_bad_files=1"):
        pages.write_parquet(tmp_path / "failed", wait=False).wait()


def test_traceback_names_the_file_of_a_pickled_function(session):
    session.create_function("parse_page", lambda index: {}[index], ["BIGINT"], "VARCHAR")
    with pytest.raises(partita.JobFailedError, match=r'test_error_messages\.py", line \d+, in <lambda>\n.*\[index\]'):
        session.sql("SELECT parse_page(range) FROM range(3)").to_arrow()
