"""Keeps the listings and table versions of one job, so that all its reader calls see one moment."""

from dataclasses import dataclass, field

from partita.sources.errors import UnstableListingError
from partita.sources.input_files import MAX_RELISTING_COUNT, Listing, list_input_files
from partita.storage.delta.log import list_versions
from partita.storage.interface import translate_storage_errors
from partita.storage.posix import PosixStorage


@dataclass(frozen=True)
class ResolvedInputs:
    table_versions: dict[str, int] = field(default_factory=dict)
    """The latest version of each Delta table, by real path."""
    listings: dict[tuple[str, tuple[str, ...], bool], Listing] = field(default_factory=dict)
    """By the arguments of list_input_files."""

    @translate_storage_errors()
    def synchronize(self) -> bool:
        """Lists all inputs again until none changes. Returns whether one did, so that the job must be planned again.

        Rows that moved from a later input to an earlier one between their listings would be in neither.
        """
        if len(self.listings) + len(self.table_versions) < 2:
            return False
        for index in range(MAX_RELISTING_COUNT):
            earlier_listings = dict(self.listings)
            if not self._update_inputs():
                return index > 0
        for arguments, listing in self.listings.items():
            # The file may have been renamed into an input that this pass had already listed.
            if removed_paths := set(earlier_listings[arguments].spelled_paths).difference(listing.spelled_paths):
                raise UnstableListingError(min(removed_paths), "disappeared")
        return True

    def _update_inputs(self) -> bool:
        has_changed = False
        for arguments, previous in self.listings.items():
            if previous.has_globs:
                self.listings[arguments] = listing = list_input_files(*arguments, previous)
                has_changed |= listing.spelled_paths != previous.spelled_paths
        for path, version in self.table_versions.items():
            self.table_versions[path] = max(list_versions(PosixStorage(path), path), default=version)
            has_changed |= self.table_versions[path] != version
        return has_changed
