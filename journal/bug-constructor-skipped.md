# An instance that its class reaches was built without `__new__` or `__init__`

**Found by** a tester of the clients (a model). Version 0.5.0 gave the right values in these cases.

**Symptom.** A `str` subclass with `__getnewargs__` lost the text that its `__new__` adds. Subclasses of `Counter`, `defaultdict`,
`Decimal` and `Random`, and classes whose `__reduce__` returns a state, lost the attributes that their constructor sets.

**Cause.** Pickle creates a class empty, and sets its attributes after it has loaded all of them, including an instance that a method names.

**Fix.** Submission pickles each attribute of such a class separately. Those that reach no instance, and name no attribute that does,
are set first. Other classes are stored as before, because a constructor may not accept the arguments of an inherited `__reduce__`.
If `__init__` itself reaches an instance and the state lacks an attribute, loading fails.

**Changed test.** The class of `test_reduce_that_would_skip_init_is_reported` now loads correctly, so the test uses an `__init__` that names the instance.

**Still open.** A `__new__` that reaches an instance, as through a cache, is skipped. So is such an `__init__` with a factory function or `__setstate__`
(`tests/known_issues/test_stored_classes.py`).

**Cost.** Such a function is pickled once more. Storing 30,000 plain instances took 9.1 s of CPU time instead of 7.8 s, with the same digest.

**Test.** `test_instance_that_its_class_reaches_is_built_by_its_constructor`.
