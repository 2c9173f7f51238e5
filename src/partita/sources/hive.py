"""Presents the partition values of a Delta table's file as hive directories."""

from partita.model.plan import InputFile
from partita.model.task import FileSnapshot
from partita.storage.delta.schema import escape_partition_value


def get_hive_path(file: InputFile | FileSnapshot) -> str:
    """Returns a path whose key=value directories are the file's partition values, also those in a Delta log."""
    if file.table_file is None or not (values := file.table_file.partition_values):
        return file.path
    directories = "".join(f"/{name}={escape_partition_value(value)}" for name, value in values.items())
    return f"{directories}/" + file.path.removeprefix("/").replace("=", "%3D")
