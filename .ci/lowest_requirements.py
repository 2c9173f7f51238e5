"""Prints each requirement that users install, pinned to its lower bound in pyproject.toml."""

import re
import sys
import tomllib
from pathlib import Path

project = tomllib.loads(Path("pyproject.toml").read_text())["project"]
extras = [requirements for name, requirements in project["optional-dependencies"].items() if name != "dev"]
for requirements in (project["dependencies"], *extras):
    for requirement in requirements:
        if not re.search("[>=]=", requirement.partition(";")[0]):
            sys.exit(f"the requirement {requirement!r} in pyproject.toml has no lower bound")
        print(requirement.replace(">=", "==", 1))
