"""Loads the Python functions that a script calls from the file of `--functions`."""

import contextlib
import importlib
import inspect
import itertools
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from types import ModuleType
from typing import Any

from partita.api.catalog import Catalog
from partita.api.declarations import OPTIONS_ATTRIBUTE
from partita.duckdb_adapter.tokens import tokenize
from partita.model.errors import UsageError
from partita.model.functions import PythonFunction
from partita.model.identifiers import fold_case
from partita.udf.modules import get_module_kind


def load_functions(path: Path, script: str) -> tuple[PythonFunction, ...]:
    """Returns the callables of the module at path whose names script calls, except those of installed packages."""
    tokens = [token for token in tokenize(script) if token.kind != "comment"]
    calls = [token for token, next_token in itertools.pairwise(tokens) if token.is_name and next_token.text == "("]
    called_names = {fold_case(token.name) for token in calls}
    keywords = {fold_case(token.name) for token in calls if token.kind == "keyword"}
    catalog = Catalog()
    with catalog.connection, contextlib.redirect_stdout(sys.stderr):  # Standard output is for the command's result.
        for name, value in list(vars(_import_file(path)).items()):
            if fold_case(name) not in called_names or not callable(value):
                continue
            options = getattr(value, OPTIONS_ATTRIBUTE, None)
            if options is None and not _is_sql_function(value, is_keyword=fold_case(name) in keywords):
                continue
            try:
                catalog.create_function(name, value, **(options or {}))
            except UsageError as error:
                raise UsageError(
                    f"function {name} of {path}: {error} @partita.declare_function takes its options."
                ) from error
        return tuple(function for _, function in sorted(catalog.registered_functions.items()))


def _is_sql_function(value: Callable[..., Any], is_keyword: bool) -> bool:
    """FILTER (...) and JOIN (...) look like calls, so a function named like a keyword needs annotations."""
    is_local = get_module_kind(getattr(value, "__module__", None) or "builtins") != "installed"
    return is_local and not inspect.isclass(value) and not (is_keyword and not inspect.get_annotations(value))


def _import_file(path: Path) -> ModuleType:
    """As for `python FILE`, its directory comes first in sys.path. Workers import it under the same name."""
    if path.suffix != ".py" or "." in path.stem or not path.is_file():
        raise UsageError(f"--functions is {path}: it must be an existing file named MODULE.py")
    path = path.absolute()
    if path.stem in sys.stdlib_module_names or path.stem in sys.modules:
        raise UsageError(f"--functions is {path}, but another module is named {path.stem}: rename the file")
    sys.path.insert(0, str(path.parent))
    sys.dont_write_bytecode = True
    try:
        module = importlib.import_module(path.stem)
    except (Exception, SystemExit) as error:
        frames = [frame for frame in traceback.extract_tb(error.__traceback__) if frame.filename == str(path)]
        details = "".join([*traceback.format_list(frames), *traceback.format_exception_only(error)]).rstrip()
        raise UsageError(f"cannot import {path}:\n{details}") from error
    if module.__file__ != str(path):
        raise UsageError(f"--functions is {path}, but the name {path.stem} imports {module.__file__}: rename the file")
    return module
