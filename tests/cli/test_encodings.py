import json

import pytest

from partita.cli.terminal import escape_control_characters, format_json
from tests.support.command import run_command

ASCII_LOCALE = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}


def test_printed_json_keeps_every_character():
    text = "".join(map(chr, range(0x100))) + "\r\n\u2028\U0001f600\udcff"
    printed_text = escape_control_characters(format_json({text: [text, float("nan"), float("inf")]}))
    assert json.loads(printed_text) == {text: [text, None, None]}


def test_json_of_a_failed_job_quotes_control_characters(workspace):
    workspace.script.write_text(
        "COPY (SELECT error(chr(128) || chr(127) || url) FROM '{data}/pages/0.parquet') TO '{output}' (FORMAT parquet)"
    )
    result = run_command(*workspace.get_arguments("--slots=1", "--json"), exit_code=1)
    assert "\x80\x7fsite" in json.loads(result.stdout)["error"]["message"]


@pytest.mark.parametrize("environment", [ASCII_LOCALE, {"PYTHONIOENCODING": "ascii"}])
def test_non_ascii_paths_work_without_a_utf8_locale(workspace, environment):
    workspace.output = workspace.directory / "grüße"
    (workspace.directory / "pages/0.parquet").rename(workspace.directory / "pages/größe.parquet")
    assert "committed" in run_command(*workspace.get_arguments("--slots=1"), environment=environment).stdout
    run_command("verify", workspace.output, environment=environment)
    workspace.assert_output_is_exact()
