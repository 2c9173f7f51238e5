"""Decides whether a glob can match the files of an output whose names are not known, because it is absent."""

import fnmatch
import functools
import re
import string
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from partita.model.job import OUTPUT_MANIFEST_NAME
from partita.storage.delta.log import LOG_DIRECTORY

RECURSIVE_COMPONENT = "**"
_GLOB_TOKEN = re.compile(r"\[(?>!?)(?>\]?)[^\]]*\]|.", re.DOTALL)
_HEX_DIGITS = "0123456789abcdef"


class _CharacterSet(NamedTuple):
    characters: str
    """Empty for all characters."""
    is_repeated: bool = False
    """Whether it stands for any number of characters, and not for one."""


NameTemplate = tuple[_CharacterSet, ...]
"""All names that a directory entry can have."""
PathTemplate = tuple[NameTemplate, ...]

_DIGIT, _ANY_TEXT = _CharacterSet(string.digits), _CharacterSet("", is_repeated=True)


def build_literal_path(names: Iterable[str]) -> PathTemplate:
    return tuple(map(_build_literal_name, names))


def build_any_path(depth: int) -> PathTemplate:
    return ((_ANY_TEXT,),) * depth


def build_key_directory(key: str | None) -> NameTemplate:
    """None stands for any partition key. The query decides the case of its letters."""
    letters = [_ANY_TEXT] if key is None else [_CharacterSet(letter + letter.swapcase()) for letter in key]
    return (*letters, _CharacterSet("="), _ANY_TEXT)


def iterate_data_files(extension: str) -> Iterator[PathTemplate]:
    """Yields the numbered and the linked form of the names in storage/staging.py."""
    number = (_DIGIT,) * 5 + (_CharacterSet(string.digits, is_repeated=True),)
    attempt_id = _CharacterSet(f"{_HEX_DIGITS}_sub", is_repeated=True)
    suffix = (_CharacterSet(_HEX_DIGITS),) * 16 + _build_literal_name(f"_train{extension}")
    for middle in ((*number, _CharacterSet("-")), (*(_DIGIT,) * 10, _CharacterSet("-"), attempt_id)):
        yield ((*_build_literal_name("part-"), *middle, *suffix),)


def may_match_path(components: Sequence[str], path: PathTemplate) -> bool:
    """components are those of a normalized glob."""
    if components and components[0] == RECURSIVE_COMPONENT:
        starts = range(len(components) == 1, len(path) + 1)
        return any(may_match_path(components[1:], path[start:]) for start in starts)
    if not (components and path):
        return not (components or path)
    return _may_match_name(components[0], path[0]) and may_match_path(components[1:], path[1:])


def _build_literal_name(name: str) -> NameTemplate:
    return tuple(map(_CharacterSet, name))


@functools.lru_cache(maxsize=1024)
def _may_match_name(component: str, name: NameTemplate) -> bool:
    """Searches the pairs of an index in component's tokens and one in name that a common prefix can reach."""
    tokens = _GLOB_TOKEN.findall(component)
    pending, reached = [(0, 0)], set()
    while pending:
        if (state := pending.pop()) in reached:
            continue
        reached.add(state)
        token_index, name_index = state
        token = tokens[token_index] if token_index < len(tokens) else None
        item = name[name_index] if name_index < len(name) else None
        if token == "*":
            pending.append((token_index + 1, name_index))
        if item and item.is_repeated:
            pending.append((token_index, name_index + 1))
        if token and item and (not item.characters or fnmatch.filter(item.characters, token)):
            pending.append((token_index + (token != "*"), name_index + (not item.is_repeated)))
    return (len(tokens), len(name)) in reached


MANIFEST_PATH = build_literal_path([OUTPUT_MANIFEST_NAME])
LOG_ENTRY_PATH = (_build_literal_name(LOG_DIRECTORY), (*(_DIGIT,) * 20, *_build_literal_name(".json")))
