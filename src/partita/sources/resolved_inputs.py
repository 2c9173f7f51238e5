"""Keeps the listings and table versions of one job, and makes them all show one moment (journal/input-watermark.md)."""

import itertools
import math
import os
import time
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from functools import partial

import duckdb

from partita.files.interface import MAX_SETTLE_SECONDS, ObjectMetadata
from partita.files.posix.clock import read_clock, shares_clock
from partita.files.posix.versions import parse_entry_id
from partita.model import thresholds
from partita.model.object_version import ObjectVersion
from partita.model.paths import is_object_url, make_absolute_path
from partita.model.plan import InputFile
from partita.sources.errors import UnstableListingError, repeat_interrupted_listing
from partita.sources.input_files import Listing, Matches, build_listing, check_selected_files, match_patterns
from partita.sources.listing import ANY_FORMAT
from partita.sources.versions import read_metadata, wait_until_settled
from partita.storage.delta.log import get_entry_path, list_versions
from partita.storage.interface import translate_storage_errors
from partita.storage.trees import open_tree

MAX_PASS_COUNT = 14
_COMPLETE_PASS_COUNT = 3
"""These passes omit no file, so that a short series of rewrites which move rows to new files can end."""
_STRICT_PASS_COUNT = 6
"""The files of a directory that is renamed into place keep their times, so a watermark does not order its arrival.

These passes therefore wait until no directory appears. Later ones order it by its files' times, but never divide it.
"""
_SAMPLE_DIVISOR = 20
_RECENT_NS = 30 * 10**9
"""Longer than a clock tick, because a file has the time of its previous write until MooseFS reports the last one."""
ListingArguments = tuple[str, tuple[str, ...], bool]
"""Those of match_patterns."""


@dataclass(frozen=True)
class _Names:
    """One pass over all inputs. Each member has the keys of its counterpart in ResolvedInputs."""

    table_versions: dict[str, list[int]]
    """The planned version, and all later ones."""
    matches: dict[ListingArguments, Matches]

    def collect_paths(self) -> set[str]:
        """Returns absolute paths. A later version of a table counts as its log entry."""
        paths = {path for matches in self.matches.values() for path in matches.paths}
        paths.update(make_absolute_path(path) for matches in self.matches.values() for path in matches.directories)
        return paths.union(get_entry_path(*item) for item in self._list_later_versions())

    def omit_paths(self, paths: Collection[str]) -> "_Names":
        omitted_versions = {item for item in self._list_later_versions() if get_entry_path(*item) in paths}
        return _Names(
            {
                table: [version for version in versions if (table, version) not in omitted_versions]
                for table, versions in self.table_versions.items()
            },
            {arguments: matches.omit_paths(paths) for arguments, matches in self.matches.items()},
        )

    def _list_later_versions(self) -> list[tuple[str, int]]:
        return [(table, version) for table, versions in self.table_versions.items() for version in versions[1:]]


class ResolvedInputs:
    def __init__(
        self,
        output_path: str = "",
        clock_directory: str | None = None,
        may_defer: bool = False,
        allows_removed_files: bool = False,
    ) -> None:
        """With may_defer, a large listing leaves most versions to the tasks if it is on the same file system as
        clock_directory, which must be writable. allows_removed_files is that of match_patterns.
        """
        self._allows_removed_files = allows_removed_files
        self._may_defer = may_defer
        self._output_path = output_path
        self._clock_directory = clock_directory
        self.skips_lost_files = True
        """Whether the estimate of a partitioned input may omit an unreadable file, which a filter may exclude."""
        self.watermark_ns = 0
        """For Plan.watermark_ns, once synchronize has returned."""
        self.table_versions: dict[str, int] = {}
        """The latest version of each Delta table, by real path."""
        self.listings: dict[ListingArguments, Listing] = {}
        self._matches: dict[ListingArguments, Matches] = {}
        self._metadata: dict[str, ObjectMetadata] = {}
        self._weak_paths: set[str] = set()
        self._settled_paths: set[str] = set()
        self._started_at = time.monotonic()
        self._pass_count = 0
        self._synchronized_count = -1

    def list_files(self, arguments: ListingArguments, has_explicit_paths: bool = False) -> Listing:
        """Lists the files at the first call with these arguments. Every listing has the same version of a path."""

        def list_once() -> Matches:
            min_count = thresholds.MAX_VERSIONED_FILE_COUNT + 1 if self._may_defer else math.inf
            matches = match_patterns(*arguments, self._output_path, min_count, self._allows_removed_files)
            if not has_explicit_paths:
                self._check_globbed_paths(*arguments[:2])
            if not (any(matches.entry_ids) and self._can_defer_versions(matches)):
                matches.entry_ids = ()
            self._read_matches(matches, [path for path, entry_id in matches.iterate_entries() if not entry_id])
            return matches

        if arguments not in self.listings:
            matches = self._matches[arguments] = repeat_interrupted_listing(arguments[1][0], list_once)
            self._weak_paths |= matches.committed_paths
            self.listings[arguments] = build_listing(matches, self._metadata)
        return self.listings[arguments]

    def read_table_files(self, paths: list[str], own_paths: Iterable[str]) -> list[ObjectVersion]:
        """own_paths are those of paths that Partita wrote. Raises FileNotFoundError."""
        self._weak_paths.update(own_paths)
        self._metadata |= read_metadata([path for path in paths if path not in self._metadata], len(paths))
        return list(map(self._get_version, paths))

    def serve_objects(
        self, connection: duckdb.DuckDBPyConnection, patterns: Iterable[str], files: Iterable[InputFile]
    ) -> None:
        """Lets connection read s3:// URLs if patterns have one. It then reads the listed versions of files."""
        if any(map(is_object_url, patterns)):
            from partita.duckdb_adapter.object_file_system import register_object_file_system  # Imports fsspec.

            file_system = register_object_file_system(connection)
            for file in files:
                if item := self._metadata.get(file.path):
                    file_system.pin_version(file.path, item.version, item.changed_ns // 10**9)

    @translate_storage_errors()
    def synchronize(self) -> bool:
        """Lists all inputs again. Returns whether one changed, so that the job must be planned and synchronized again.

        Raises UnstableListingError if files keep changing or disappearing.
        """
        globs = [arguments for arguments, matches in self._matches.items() if matches.has_globs]
        input_count = len(globs) + len(self.table_versions)
        if input_count == self._synchronized_count:
            self._wait_for_recent_files()
            return False
        self._synchronized_count = input_count
        if self._clock_directory and any(matches.entry_ids for matches in self._matches.values()):
            clock = read_clock(self._clock_directory)
            self.watermark_ns = clock.changed_ns
            wait_until_settled([clock])
        tables = {table: [version] for table, version in self.table_versions.items()}
        planned_names = _Names(tables, self._matches)
        names, changed_paths = self._find_consistent_names(planned_names)
        self._settled_paths = set(self._metadata)
        has_changed = bool(changed_paths) or names != planned_names
        if has_changed:
            self.table_versions.update({table: versions[-1] for table, versions in names.table_versions.items()})
            self._matches = names.matches
            self.listings = {key: build_listing(matches, self._metadata) for key, matches in names.matches.items()}
        return has_changed

    def _check_globbed_paths(self, file_format: str, patterns: Iterable[str]) -> None:
        """The patterns of a reader may be the result of glob()."""
        expansions = [expansion for item in self._matches.values() for expansion in item.unchecked_globs]
        if expansions and file_format != ANY_FORMAT:
            paths = set(map(make_absolute_path, patterns))
            for expansion in expansions:
                check_selected_files(expansion, file_format, paths)

    def _wait_for_recent_files(self) -> None:
        """An old file has its final version, and any write changes it. So has a file that Partita has committed."""
        items = [self._metadata[path] for path in self._metadata.keys() - self._weak_paths - self._settled_paths]
        now_ns = time.time_ns()
        if items and self._clock_directory:  # This machine's clock may be ahead.
            now_ns = min(now_ns, read_clock(self._clock_directory).changed_ns)
        # Each age is that at the first read, however long the planning has taken.
        started_ns = now_ns - (time.monotonic() - self._started_at) * 1e9
        wait_until_settled(item for item in items if item.changed_ns > started_ns - _RECENT_NS)

    def _read_matches(self, matches: Matches, paths: Iterable[str]) -> None:
        new_paths = [path for path in paths if path not in self._metadata]
        self._metadata |= {path: matches.metadata[path] for path in new_paths if path in matches.metadata}
        new_paths = [path for path in new_paths if path not in self._metadata]
        self._metadata |= read_metadata(new_paths, matches.max_entry_count, trusts_directories=matches.has_only_globs)

    def _can_defer_versions(self, matches: Matches) -> bool:
        """Reads the versions of a sample, from which the sizes are estimated. Some mounts list no inode numbers."""
        assert self._clock_directory is not None
        sample_size = thresholds.MAX_VERSIONED_FILE_COUNT // _SAMPLE_DIVISOR + 1
        indexes = [*range(0, len(matches.paths), len(matches.paths) // sample_size), -1]
        entry_ids = {matches.paths[index]: matches.entry_ids[index] for index in indexes}
        self._read_matches(matches, entry_ids)
        directories = {path.rpartition("/")[0] or "/" for path in matches.paths}
        return shares_clock(directories, self._clock_directory) and all(
            entry_id in (0, parse_entry_id(self._metadata[path].version)) for path, entry_id in entry_ids.items()
        )

    def _get_version(self, path: str) -> ObjectVersion:
        version = self._metadata[path].version
        return version.weaken() if path in self._weak_paths else version

    def _find_consistent_names(self, names: _Names) -> tuple[_Names, set[str]]:
        """Also returns the paths that have got another version.

        The watermark is the latest change time that the previous pass has found. A pass starts after the clock has
        passed it, and so sees every file up to it. It omits the later additions, but no file that was listed before.
        """
        paths, changed_paths, watermark_ns, may_omit = names.collect_paths(), set[str](), -1, False
        # The first reads may precede a late report of the times. Tasks notice a change of any other file.
        deadline = self._started_at + MAX_SETTLE_SECONDS
        current = {path: item for path, item in self._metadata.items() if item.read_at < deadline}
        self._wait_for_recent_files()
        has_waited = True
        error = UnstableListingError("a path that SET VARIABLE computes", "kept changing")
        while (pass_count := self._pass_count + 1) <= MAX_PASS_COUNT:
            self._pass_count, previous_paths, names = pass_count, paths, self._list_names(names)
            paths, is_strict = names.collect_paths(), pass_count <= _STRICT_PASS_COUNT
            new_paths, removed_paths = paths - previous_paths, previous_paths - paths
            checked_paths = (current.keys() - removed_paths) | new_paths
            current = self._read_current_metadata(checked_paths, names)
            removed_paths |= checked_paths - current.keys()
            paths -= removed_paths
            rewritten_paths = self._select_rewritten_paths(current)
            changed_paths |= rewritten_paths
            later_paths = {
                path for path in rewritten_paths | (new_paths & paths) if current[path].changed_ns > watermark_ns
            }
            if unstable_paths := removed_paths or later_paths - new_paths:
                # Rows may have moved to a file that this pass lacks, so the next one must omit none.
                event = "disappeared" if removed_paths else "was being written"
                error, may_omit = UnstableListingError(min(unstable_paths), event), False
            elif not has_waited or (later_paths and not may_omit):
                has_new_directory = is_strict and _find_new_directories(new_paths, previous_paths)
                may_omit = (pass_count >= _COMPLETE_PASS_COUNT or not new_paths) and not has_new_directory
            elif directories := _find_ambiguous_directories(previous_paths, new_paths, later_paths, is_strict):
                error = UnstableListingError(min(directories), "and other directories appeared")
                may_omit = not is_strict
            else:
                self._metadata |= {path: item for path, item in current.items() if path not in later_paths}
                return names.omit_paths(later_paths), changed_paths
            self._metadata |= current
            watermark_ns = max((current[path].changed_ns for path in later_paths), default=watermark_ns)
            # Only a pass that follows a wait can be the last. A wait also gives a writer time to finish.
            if has_waited := may_omit or (bool(unstable_paths) and pass_count >= _COMPLETE_PASS_COUNT):
                wait_until_settled(current.values())
        raise error

    def _select_rewritten_paths(self, current: Mapping[str, ObjectMetadata]) -> set[str]:
        known_paths = current.keys() & self._metadata.keys()
        return {path for path in known_paths if not self._get_version(path).accepts(current[path].version)}

    def _list_names(self, names: _Names) -> _Names:
        def match_again(arguments: ListingArguments) -> Matches:
            min_count = 0 if self._matches[arguments].entry_ids else math.inf
            list_once = partial(match_patterns, *arguments, self._output_path, min_count, self._allows_removed_files)
            matches = repeat_interrupted_listing(arguments[1][0], list_once)
            self._weak_paths |= matches.committed_paths
            return matches

        return _Names(
            {
                table: [version, *(item for item in list_versions(open_tree(table), table) if item > version)]
                for table, version in self.table_versions.items()
            },
            {key: match_again(key) if matches.has_globs else matches for key, matches in names.matches.items()},
        )

    def _read_current_metadata(self, paths: set[str], names: _Names) -> dict[str, ObjectMetadata]:
        """names must be new."""
        listed = {
            path: item for each in names.matches.values() for path, item in each.metadata.items() if path in paths
        }
        entry_count = max((matches.max_entry_count for matches in self._matches.values()), default=0)
        return listed | read_metadata(sorted(paths - listed.keys()), entry_count, skips_missing=True)


def list_input_files(file_format: str, patterns: Iterable[str], allows_removed_files: bool = False) -> Listing:
    """Returns the synchronized listing of a job's only input. With allows_removed_files, a pattern may match none."""
    inputs = ResolvedInputs(allows_removed_files=allows_removed_files)
    arguments = (file_format, tuple(patterns), allows_removed_files)
    inputs.list_files(arguments)
    inputs.synchronize()
    return inputs.list_files(arguments)


def _find_ambiguous_directories(
    previous_paths: set[str], new_paths: set[str], later_paths: set[str], is_strict: bool
) -> set[str]:
    """Returns the new directories with files up to the watermark. Unless is_strict, they must also have later ones."""
    directories = _find_new_directories(new_paths - later_paths, previous_paths)
    return directories if is_strict else directories & _find_new_directories(later_paths, previous_paths)


def _find_new_directories(paths: set[str], previous_paths: set[str]) -> set[str]:
    """Returns the topmost ancestors of paths that have none of previous_paths below them."""
    if not paths:
        return set()
    known = {path for directory in set(map(os.path.dirname, previous_paths)) for path in _list_ancestors(directory)}
    ancestors = map(_list_ancestors, set(map(os.path.dirname, paths)))
    return {next((path for path in items if path not in known), "") for items in ancestors} - {""}


def _list_ancestors(directory: str) -> list[str]:
    """From the root to directory itself."""
    return list(itertools.accumulate(directory.split("/"), "{}/{}".format))
