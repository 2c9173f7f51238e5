"""`partita verify` on the output of several COPY statements."""

from tests.support.command import run_command


def test_damaged_manifest_of_a_member_is_reported(tmp_path):
    script = tmp_path / "job.sql"
    script.write_text("".join(f"COPY (FROM range(3)) TO '{tmp_path}/output/{name}' (FORMAT parquet);" for name in "ab"))
    run_command("run", script, "--slots=1")
    run_command("verify", tmp_path / "output")
    path = tmp_path / "output/a/_manifest.json"
    for content in (b"", (tmp_path / "output/b/_manifest.json").read_bytes().replace(b"part-", b"pars-")):
        path.write_bytes(content)
        assert "a/_manifest.json" in run_command("verify", tmp_path / "output", exit_code=1).stderr
