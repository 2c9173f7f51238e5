"""The base class of everything that is stored or sent."""

import msgspec


class Record(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """An immutable value that is validated when it is decoded. It must not be part of a reference cycle."""
