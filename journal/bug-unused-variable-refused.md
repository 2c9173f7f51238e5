# An unused module variable prevented storing a function

**Found by** a tester of the clients (a model).

**Symptom.** A local module with `with open(...) as file` at top level was refused with "Cannot pickle closed files". One with a
`ParamSpec` failed the job with "No module named".

**Cause.** A module is stored with all its variables. Pickle stores a `ParamSpec` by name.

**Fix.** After a failure, each variable is pickled separately. One that fails is refused by name if stored code reads an attribute
of that name. Otherwise it becomes a placeholder that raises on use. `ParamSpec` and `TypeVarTuple` are stored by value.

**Rejected.** Omitting the variable: `getattr` with a default and a loop over `vars(module)` would miss it silently.

**Limit.** An unused function or class of the module that names such a variable is still refused.

**Cost.** Such a function is pickled three times. Not measured. **Test.** `tests/api/test_local_modules.py`.
