"""Copies the files of a job's Python functions into its job directory."""

from collections.abc import Iterable
from pathlib import Path

import xxhash

from partita.model.errors import UsageError
from partita.model.functions import FunctionFile, PythonFunction
from partita.storage.interface import Storage


def describe_function_file(path: Path) -> FunctionFile:
    return _read_function_file(path)[0]


def store_function_files(storage: Storage, job_directory: str, functions: Iterable[PythonFunction]) -> None:
    for function in functions:
        for file in function.files:
            current_file, data = _read_function_file(Path(file.path))
            if current_file != file:
                raise UsageError(f"{file.path} changed during the submission. Submit the job again.")
            directory = f"{job_directory}/{function.file_directory}"
            storage.create_directory(directory)
            storage.write_file(f"{directory}/{file.name}", data)
            storage.sync_directory(directory)
            storage.sync_directory(job_directory)


def _read_function_file(path: Path) -> tuple[FunctionFile, bytes]:
    try:
        data = path.read_bytes()
    except OSError as error:
        raise UsageError(f"cannot read the function's file {path}: {error.strerror}") from error
    return FunctionFile(str(path), xxhash.xxh3_128_hexdigest(data)), data
