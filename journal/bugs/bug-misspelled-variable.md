# A misspelled --var name was ignored

**Status: fixed. Found by** a tester (a model).

**Symptom.** With `--var hots=...`, a takedown compared URLs with the text `{host}` and removed nothing.

**Cause.** Braces without a value are ordinary text, as in a struct or a regular expression, so nothing reported them.

**Fix.** An unused name beside a placeholder without a value is refused, in the commands and in the Python session. Either alone stays valid, and
`\p{Han}` is no placeholder.

**Test.** `tests/cli/test_misspelled_variables.py`.
