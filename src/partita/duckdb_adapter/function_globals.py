"""Keeps a stored function from taking a global variable that was not stored with it for an undefined one."""

from collections.abc import Iterator, MutableMapping
from dataclasses import dataclass
from types import ModuleType
from typing import Any

from partita.model.errors import UsageError


def guard_globals(module: ModuleType, submitted_names: frozenset[str]) -> dict[str, Any]:
    """Returns the module's variables, with a checked globals(). Stored function code refers to this by name."""
    checked = _CheckedGlobals(vars(module), submitted_names)
    vars(module).setdefault("globals", lambda: checked)
    return vars(module)


@dataclass(eq=False)
class _CheckedGlobals(MutableMapping[str, Any]):
    _variables: dict[str, Any]
    _submitted_names: frozenset[str]
    """All names that the module had in the submitting program."""

    def __getitem__(self, name: str) -> Any:
        self._check_stored(self._submitted_names & {name})
        return self._variables[name]

    def __setitem__(self, name: str, value: Any) -> None:
        self._variables[name] = value

    def __delitem__(self, name: str) -> None:
        self._submitted_names -= {name}
        del self._variables[name]

    def __iter__(self) -> Iterator[str]:
        self._check_stored(self._submitted_names)
        return (name for name in self._variables if name != "globals")

    def __len__(self) -> int:
        return sum(1 for _ in self)

    def _check_stored(self, names: frozenset[str]) -> None:
        if missing_names := names - self._variables.keys():
            raise UsageError(
                f"the function reads {min(missing_names)} through globals(), but only the variables that its code "
                "names are stored with the job. Put the values in a dictionary, and name that."
            )
