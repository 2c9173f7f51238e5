"""Jobs run on an interpreter that lacks the functions whose presence depends on the glibc version of its build."""

from pathlib import Path

from tests.support.command import Workspace, run_command

SITE_CUSTOMIZATION = """
import fcntl, os, signal

prefixes = ("memfd_", "MFD_", "pidfd_", "P_PIDFD", "RWF_", "copy_file_range", "F_SEAL_", "F_ADD_SEALS", "F_GET_SEALS")
for module in (fcntl, os, signal):
    for name in [name for name in vars(module) if name.startswith(prefixes)]:
        delattr(module, name)
"""


def test_job_runs_without_optional_system_calls(tmp_path: Path) -> None:
    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZATION)
    workspace = Workspace(tmp_path)
    run_command(*workspace.get_arguments(), environment={"PYTHONPATH": str(tmp_path)})
    workspace.assert_output_is_exact()
