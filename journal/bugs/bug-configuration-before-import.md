# Workers created a native object from the default configuration

**Found by** a tester (a model).

**Symptom.** After `config.SALT = ...` and then `import steps`, workers hashed with the default salt.

**Cause.** Workers import all modules before they update any variable, and no comparison reads a native object.

**Fix.** A package's setting is now sent. A native object is refused if an updated variable of another module flows into it at import.
Nothing records whether the change preceded the import, so a later change is refused too.

**Tests.** `test_native_object_from_a_changed_variable_is_refused`, `test_native_object_beside_a_changed_variable_is_accepted`.
