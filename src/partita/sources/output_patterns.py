"""Finds out whether the patterns of a source cover an output that may not exist yet."""

import os
import re
from collections.abc import Collection, Hashable, Iterator, Sequence
from dataclasses import dataclass

from partita.duckdb_adapter.script import Script
from partita.files.posix.file_systems import parse_mount_table, read_mount_table
from partita.files.posix.identity import DirectoryIdentifier
from partita.files.posix.metadata import map_entries
from partita.files.posix.real_paths import resolve_real_path
from partita.model.paths import is_object_url, normalize_path
from partita.model.plan import Source
from partita.sources import output_names
from partita.sources.listing import (
    ANY_FORMAT,
    GLOB_CHARACTER,
    get_listing_format,
    infer_format,
    list_matching_directories,
    matches_directories,
)
from partita.sources.output_names import RECURSIVE_COMPONENT, PathTemplate, build_literal_path, may_match_path
from partita.storage.interface import translate_storage_errors

_ESCAPED_CHARACTER = re.compile(r"\[([*?\[])\]")


@translate_storage_errors()
def may_match_output(
    source: Source, script: Script, *, is_table: bool = False, other_paths: Collection[str] = ()
) -> bool:
    """Whether the patterns of source would list a file of the script's output, if that existed.

    other_paths are existing files outside the output. A pattern that names one needs no lookup.
    """
    if source.call is None:
        return False
    identifier, file_format = DirectoryIdentifier(), get_listing_format(source.call.function_name)
    matcher = _OutputMatcher(script, is_table, file_format, identifier)
    return any(matcher.match_pattern(pattern) for pattern in source.call.patterns if pattern not in other_paths)


@translate_storage_errors()
def may_match_any_member(source: Source, script: Script) -> bool:
    """False if may_match_output is false for each of script.members. Its cost does not grow with their number."""
    if source.call is None:
        return False
    max_depth = 2 + max((len(member.options.partition_by) for member in script.members), default=0)
    paths = [output_names.build_any_path(depth) for depth in range(max_depth + 1)]
    matcher = _OutputMatcher(script, False, get_listing_format(source.call.function_name), DirectoryIdentifier(), paths)
    return any(map(matcher.match_pattern, source.call.patterns))


@dataclass
class _OutputMatcher:
    script: Script
    is_table: bool
    file_format: str
    identifier: DirectoryIdentifier
    paths: Sequence[PathTemplate] = ()
    """Replaces the paths that script writes."""

    def __post_init__(self) -> None:
        self._ancestors = self.identifier.identify_ancestors(self.script.output_path)

    def match_pattern(self, pattern: str) -> bool:
        """pattern is absolute."""
        components = (normalize_path(pattern) if is_object_url(pattern) else pattern).rstrip("/").split("/")
        is_glob = [bool(GLOB_CHARACTER.search(_ESCAPED_CHARACTER.sub("", component))) for component in components]
        literal_count = is_glob.index(True) if any(is_glob) else len(components)
        root = _ESCAPED_CHARACTER.sub(r"\1", "/".join(components[:literal_count])) or "/"
        if any(self._ancestors.get(identity) == () for identity in self.identifier.identify_ancestors(root)):
            return True
        if literal_count == len(components):  # A directory stands for all files of a format below it.
            formats = () if self.is_table else (output.options.format for output in self.script.outputs)
            return self.file_format in formats and self.identifier.identify_path(root) in self._ancestors
        paths = self.paths or list(self._iterate_output_paths(pattern))
        return self._match_below([root], [item for item in components[literal_count:] if item not in ("", ".")], paths)

    def _match_below(self, directories: list[str], components: Sequence[str], paths: Sequence[PathTemplate]) -> bool:
        """Expands components only while the rest of them could lead from an ancestor of the output to one of paths."""
        ancestors_by_index = [
            {
                identity
                for identity, names in self._ancestors.items()
                if any(may_match_path(components[index:], build_literal_path(names) + path) for path in paths)
            }
            for index in range(len(components) + 1)
        ]
        for index, ancestors in enumerate(ancestors_by_index):
            is_recursive = components[index : index + 1] == [RECURSIVE_COMPONENT]
            directories += _list_mount_points(directories) if is_recursive else []
            if ancestors and not ancestors.isdisjoint(self._identify_directories(directories)):
                return True
            if is_recursive or not any(ancestors_by_index[index + 1 :]):
                break
            directories = _expand_component(directories, components[index])
        return False

    def _identify_directories(self, directories: Sequence[str]) -> Collection[Hashable]:
        return map_entries(self.identifier.identify_path, {path.rstrip("/") or "/" for path in directories}).values()

    def _iterate_output_paths(self, pattern: str) -> Iterator[PathTemplate]:
        """Yields what pattern may list, relative to the output. A reader refuses a '_' that a wildcard matches."""
        lists_metadata = self.file_format == ANY_FORMAT or "/_" in pattern
        if matches_directories(pattern, self.file_format) or infer_format(self.script.output_path):
            yield ()
        if self.is_table:
            yield from [output_names.LOG_ENTRY_PATH] * lists_metadata
            return
        yield from [output_names.MANIFEST_PATH] * lists_metadata
        for output in self.script.outputs:
            member = build_literal_path([os.path.basename(output.output_path)] * bool(self.script.members))
            keys = tuple(map(output_names.build_key_directory, output.options.partition_by))
            if matches_directories(pattern, self.file_format):
                yield from (member + keys[:count] for count in range(len(keys) + 1))
            yield from [member + output_names.MANIFEST_PATH] * lists_metadata
            for file in output_names.iterate_data_files(output.options.extension):
                yield from (member + file, member + keys + file)


def _expand_component(directories: Sequence[str], component: str) -> list[str]:
    parents = [os.path.join(directory, "") for directory in directories]
    if GLOB_CHARACTER.search(component):
        return list_matching_directories(parents, component)
    return [parent + component for parent in parents]


def _list_mount_points(directories: Sequence[str]) -> list[str]:
    """'**' follows no link, so only a mount below directories can show the output under a second path."""
    prefixes = tuple(os.path.join(resolve_real_path(directory), "") for directory in directories)
    return [path for path in parse_mount_table(read_mount_table()) if path.startswith(prefixes)]
