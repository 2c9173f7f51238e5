"""The digests by which an output recognizes the repetition of an unnamed append or in-place update."""

import os
from collections.abc import Iterable, Sequence

import msgspec
import xxhash

from partita.client.request import JobRequest
from partita.duckdb_adapter.script import Script, SetupStatement
from partita.duckdb_adapter.tokens import tokenize
from partita.model.plan import InputFile
from partita.storage.interface import translate_storage_errors
from partita.storage.real_paths import resolve_real_path


def compute_input_digest(files: Iterable[InputFile]) -> str:
    """Equal only if the files are unchanged. The order of the sources depends on the join order, so it is ignored."""
    return xxhash.xxh3_128_hexdigest(b"".join(sorted(set(map(msgspec.msgpack.encode, files)))))


def compute_directory_digest() -> str:
    return xxhash.xxh3_64_hexdigest(os.getcwdb())


@translate_storage_errors()
def compute_retry_digest(request: JobRequest, script: Script, files: Sequence[InputFile]) -> str:
    """Equal if request may repeat another, also from a Python session that has made other calls before.

    Outputs store it, so it must not change between releases.
    """
    directories = {path: resolve_real_path(path) for path in {os.path.dirname(file.path) for file in files}}
    inputs = {
        msgspec.msgpack.encode(
            (
                f"{directories[os.path.dirname(file.path)]}/{os.path.basename(file.path)}",
                file.planned_version and (file.planned_version.size_bytes, file.planned_version.modified_ns),
                file.table_file and file.table_file.deleted_row_count,
            )
        )
        for file in files
    }
    fields = (hash_queries(script), _is_append(request), sorted(inputs))
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(fields))


def compute_query_digest(request: JobRequest, script: Script) -> str:
    """Ignores Python code, whose values can differ between two runs of one program. Outputs store it too."""
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode((hash_queries(script, False), _is_append(request))))


def hash_queries(script: Script, includes_code: bool = True) -> list[str]:
    """Ignores settings, comments, unused definitions, and the names of the views, macros and functions in use."""
    definitions = _collect_definitions(script)
    digests = {
        function.name.lower(): _hash_texts(
            [
                function.similarity_digest if includes_code else "",
                function.version,
                *sorted(file.content_hash for file in function.files),
            ]
        )
        for function in script.functions
    }

    def hash_definition(name: str) -> str:
        if name not in digests:
            digests[name] = ""  # A body may contain its own name, as that of a column.
            digests[name] = _hash_texts(map(hash_sql, dict.fromkeys(definitions[name])))
        return digests[name]

    def hash_sql(sql: str) -> str:
        texts = []
        for token in tokenize(sql):
            name = token.text.strip("'\"").lower()  # A string names a variable.
            is_defined = name in digests or name in definitions
            if token.kind != "comment" and not (is_defined and token.is_name):
                texts.append(token.text)
            if is_defined:
                texts.append(hash_definition(name))
        return _hash_texts(texts)

    return [hash_sql(output.query) for output in script.outputs]


def _collect_definitions(script: Script) -> dict[str, list[str]]:
    """Returns the bodies by name. A replaced one counts only if a variable was evaluated while it was in effect."""
    definitions: dict[str, list[str]] = {}
    current_bodies: dict[tuple[str, str], str] = {}

    def add_current_bodies() -> None:
        for (name, _), body in sorted(current_bodies.items()):
            definitions.setdefault(name, []).append(body)

    for statement in script.setup_statements:
        key = statement.name.lower(), statement.kind
        if statement.kind == "variable":
            add_current_bodies()
        if statement.kind != "setting" and (key not in current_bodies or _replaces_definition(statement)):
            current_bodies[key] = statement.body
    add_current_bodies()
    return definitions


def _replaces_definition(statement: SetupStatement) -> bool:
    words = [token.word for token in tokenize(statement.sql) if token.kind != "comment"]
    return words[1:3] == ["OR", "REPLACE"]


def _is_append(request: JobRequest) -> bool:
    return request.settings.table is not None and request.settings.table.append


def _hash_texts(texts: Iterable[str]) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(list(texts)))
