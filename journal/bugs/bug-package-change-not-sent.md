# Workers lacked a change to a package or to the standard library

**Found by** testers and a reviewer (models).

**Symptom.** A job committed the results of the default state after a setting in a constructor, in a class method or after an import in a
function, and after `string.punctuation += ...`, a patched `json.JSONEncoder`, a new item of `html.entities.html5` or `encodings.aliases`,
an assignment to `builtins`, `ABC.register` and `zoneinfo.reset_tzpath`.

**Cause.** `find_settings` compared only the variables that it could link to a statement of the program and to a use by the function.

**Fix.** All variables are compared with a new process, and what differs is sent or refused. See [the decision](../function-state.md).

**Tests.** `tests/api/test_library_changes.py`. Twelve cases that expected a refusal now expect the program's result, and one expects the
sent cache.
