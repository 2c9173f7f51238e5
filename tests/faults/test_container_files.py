"""The Kubernetes manifests and the container file, as far as they can be checked without a container engine."""

import argparse
import re
import shutil
import zipfile
from pathlib import Path

import kubernetes_validate
import pytest
import yaml
from hatchling.builders.wheel import WheelBuilder

from partita.driver import command as driver_command
from partita.worker import command as worker_command

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
DEPLOY_DIRECTORY = PROJECT_DIRECTORY / "examples" / "deploy"


@pytest.mark.parametrize(("role", "module"), [("driver", driver_command), ("worker", worker_command)])
def test_deployment_follows_the_schema_and_has_a_valid_command(role, module):
    manifests = yaml.safe_load_all((DEPLOY_DIRECTORY / "kubernetes.yaml").read_text())
    (manifest,) = [manifest for manifest in manifests if manifest["metadata"]["name"] == f"partita-{role}"]
    kubernetes_validate.validate(manifest, "1.34", strict=True)

    (container,) = manifest["spec"]["template"]["spec"]["containers"]
    command_name, *arguments = container["args"]
    parser = argparse.ArgumentParser()
    module.add_arguments(parser)
    assert (command_name, parser.parse_args(arguments).storage) == (role, "/shared/partita")


def test_files_that_the_container_copies_build_a_wheel(tmp_path):
    for names in re.findall(r"^COPY (.*) \S+$", (DEPLOY_DIRECTORY / "Containerfile").read_text(), re.MULTILINE):
        for name in names.split():
            source_path = PROJECT_DIRECTORY / name
            (shutil.copytree if source_path.is_dir() else shutil.copy)(source_path, tmp_path / name)
    (wheel_path,) = WheelBuilder(str(tmp_path)).build(directory=str(tmp_path / "dist"), versions=["standard"])
    assert "partita/cli/main.py" in zipfile.ZipFile(wheel_path).namelist()
