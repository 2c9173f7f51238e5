# The check of imports ended the reuse of ordinary functions

**Found by** a tester (a model), who compared programs before and after [that check](bug-indirect-import-is-stale.md). No release has this bug.

**Symptom.** An unchanged program called its function again for every row, with a note that named a wrong cause.

| The function had | Cause | Fix |
|---|---|---|
| `import_module("." + name, "filters")`, `"filters.{}".format(name)` or `__import__("json", fromlist=[...])` | The package counted as unknown. | The anchor, the start of a format and constant further arguments are read. A format's package is now also sent. |
| A lazily imported package that calls `import_module(f"{__name__}.a")` | A module's top level loads variables by another instruction. | It is read too. |
| `model.eval()`, or the word "modules" in a docstring, and an unused function with an absent import | Both counted as reflection, which reaches all sent functions. | For imports, only the builtin functions and an attribute `modules` count. |
| `if t.TYPE_CHECKING:` | Only two spellings were known. | Any module's name may precede it. |

**Still open.** `__import__("json", globals(), locals())` counts as a computed name. An absent import in an unused class of a saved model's module counts like one in
an unused method (`tests/known_issues/test_unreached_imports.py`).

**Test.** `test_reuse_ends_for_the_imports_that_a_call_can_reach`.

**`__import__('json', globals(), locals())`** also ended reuse, because the two calls counted as part of a computed name. They are now skipped
unless the level is positive (`test_reuse_ends_for_the_imports_that_a_call_can_reach`).
