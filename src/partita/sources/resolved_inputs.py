"""Keeps the listings and table versions of one job, so that all its reader calls see one moment."""

from collections.abc import Set
from dataclasses import dataclass, field

from partita.sources.engine_listing import list_engine_matches
from partita.sources.errors import UnstableListingError
from partita.sources.input_files import MAX_RELISTING_COUNT, Listing, find_instability, list_input_files
from partita.sources.versions import wait_for_late_times
from partita.storage.delta.log import list_versions
from partita.storage.delta.snapshot import read_snapshot
from partita.storage.interface import translate_storage_errors
from partita.storage.posix import PosixStorage


@dataclass(frozen=True)
class ResolvedInputs:
    table_versions: dict[str, int] = field(default_factory=dict)
    """The latest version of each Delta table, by real path."""
    listings: dict[tuple[str, tuple[str, ...], bool], Listing] = field(default_factory=dict)
    """By the arguments of list_input_files."""
    engine_matches: dict[tuple[str, tuple[str, ...], bool], list[str]] = field(default_factory=dict)
    """By the arguments of list_engine_matches."""

    @translate_storage_errors()
    def synchronize(self) -> bool:
        """Lists all inputs again until none changes. Returns whether one did, so that the job must be planned again.

        Rows that moved from a later input to an earlier one between their listings would be in neither.
        """
        # DuckDB skips a directory after an error, so even a single listing of its own needs a confirmation.
        if len(self.listings) + len(self.table_versions) < 2 and not self.engine_matches:
            return False
        listed_paths = {path for listing in self.listings.values() for path in listing.statuses}
        for index in range(MAX_RELISTING_COUNT):
            earlier = ResolvedInputs(dict(self.table_versions), dict(self.listings), dict(self.engine_matches))
            if not self._update_inputs():
                if index == 0:
                    return False
                break
        else:
            self._check_only_additions(earlier)
        self._wait_for_new_files(listed_paths)  # Only now, since a wait within a pass would separate two inputs.
        return True

    def _update_inputs(self) -> bool:
        """The tables come first, so that unchanged listings enclose the moment of their versions."""
        versions = self._read_latest_versions()
        has_changed = versions != self.table_versions
        self.table_versions.update(versions)
        for arguments, paths in self.engine_matches.items():
            self.engine_matches[arguments] = list_engine_matches(*arguments)
            has_changed |= self.engine_matches[arguments] != paths
        for arguments, previous in self.listings.items():
            if previous.has_globs:
                self.listings[arguments] = listing = list_input_files(*arguments, previous)
                has_changed |= listing.spelled_paths != previous.spelled_paths
        return has_changed

    def _read_latest_versions(self) -> dict[str, int]:
        items = self.table_versions.items()
        return {path: max(list_versions(PosixStorage(path), path), default=version) for path, version in items}

    def _check_only_additions(self, earlier: "ResolvedInputs") -> None:
        """Removed rows may have moved into an input that the last pass had already listed."""
        for arguments, listing in self.listings.items():
            if removed_paths := set(earlier.listings[arguments].spelled_paths).difference(listing.spelled_paths):
                raise UnstableListingError(min(removed_paths), "disappeared")
        for arguments, paths in self.engine_matches.items():
            if removed_paths := set(earlier.engine_matches[arguments]).difference(paths):
                raise UnstableListingError(min(removed_paths), "disappeared")
        versions = dict(self._read_latest_versions().items() - earlier.table_versions.items())
        if len(versions) > 1 or any(item.paths != earlier.listings[key].paths for key, item in self.listings.items()):
            for path, version in versions.items():
                if not _list_table_files(path, earlier.table_versions[path]) <= _list_table_files(path, version):
                    raise UnstableListingError(f"rows of the table {path}", "were removed or rewritten")

    def _wait_for_new_files(self, listed_paths: Set[str]) -> None:
        versions = {
            file.path: listing.statuses[file.path].version
            for listing in self.listings.values()
            for file, committed_file in zip(listing.files, listing.committed_files, strict=True)
            if file.path not in listed_paths and committed_file is None
        }
        late_statuses = wait_for_late_times(versions)
        for arguments, listing in self.listings.items() if late_statuses else ():
            if error := find_instability(listing.paths, list_input_files(*arguments, listing).paths, late_statuses):
                raise error
            self.listings[arguments] = listing.replace_statuses(late_statuses)


def _list_table_files(path: str, version: int) -> set[tuple[str, int]]:
    return {(file.log_path, file.deleted_row_count) for file in read_snapshot(PosixStorage(path), path, version).files}
