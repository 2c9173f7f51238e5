# Local and installed modules were mistaken for each other

**Found by** a tester (a model).

**Symptom.** A function that used a local package without `__init__.py` failed with "No module named". One that used a
package from `pip install --target` could not be pickled if that package held a lock.

**Cause.** A module counted as local if it had a `__file__` outside the standard library, `site-packages` and
`dist-packages`.

**Fix.** A namespace package is local if all its directories are. A module is installed if the `RECORD` of a
distribution beside it lists it, which an editable install does not.

**Cost.** Workers need the packages of a `--target` directory, like any other installed package.

**Test.** `tests/api/test_local_modules.py`.
