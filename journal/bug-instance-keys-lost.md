# A stored set found none of its instances

**Found by** a tester of the clients (a model). A blocklist of frozen dataclasses blocked nothing if a method named it.

**Cause.** A class is created empty and gets all its attributes at once. Loading the method's global variables built the set
before that, with `object.__hash__`.

**Fix.** `__hash__` and the attributes that it names are set before the rest is loaded. If those reach such a set themselves,
loading fails with a message. Hashing the containers again after loading was rejected, because a `frozenset` cannot be.

**Cost.** Not measured. **Test.** `tests/api/test_stored_classes.py`.
