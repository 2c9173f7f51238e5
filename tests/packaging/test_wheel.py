"""The wheel holds everything that a job and the web UI need, without the checkout."""

import json
import subprocess
import sys
import sysconfig
import urllib.request
import zipfile
from pathlib import Path

import hatchling.build
import pytest

from tests.support.command import Workspace

PROJECT_DIRECTORY = Path(__file__).parents[2]


def test_installed_wheel_runs_a_job_and_serves_the_web_ui(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(PROJECT_DIRECTORY)
    wheel = tmp_path / hatchling.build.build_wheel(str(tmp_path))
    with zipfile.ZipFile(wheel) as archive:
        names = archive.namelist()
    assert "partita/py.typed" in names and any(name.endswith("licenses/LICENSE") for name in names)
    assert all(name.startswith("partita") for name in names)

    monkeypatch.chdir(tmp_path)
    environment = tmp_path / "environment"
    python = environment / "bin" / "python"
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", environment], check=True)
    install_arguments = ["--python", python, "install", "--quiet", "--no-index", "--no-deps", wheel]
    subprocess.run([sys.executable, "-m", "pip", *install_arguments], check=True)
    # Shares the dependencies. Python does not read the .pth files there, one of which names the checkout.
    (next(environment.glob("lib/*/site-packages")) / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
    module_path = subprocess.check_output([python, "-c", "import partita; print(partita.__file__)"], text=True)
    assert module_path.startswith(str(environment))

    def run_installed_command(*arguments: object) -> str:
        command = [environment / "bin" / "partita", *map(str, arguments), "--storage", "storage", "--json"]
        return subprocess.check_output(command, text=True)

    workspace = Workspace(tmp_path)
    try:
        url = json.loads(run_installed_command("cluster", "start", "--slots", 1))["web_url"]
        run_installed_command(*workspace.get_arguments())
        assert (
            b"createJobPage"
            in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url.replace("?", "app.js?")).read()
        )
    finally:
        run_installed_command("cluster", "stop")
    workspace.assert_output_is_exact()
