# The comparison of packages omitted some settings (partly open)

**Found by** a tester (a model) and by a review (a model), before any release had the comparison.

**Symptom.** Workers lacked `urllib.request.install_opener`, `rich.reconfigure`, `gettext.install`, and the sorting of a package's list
that an import creates from a set.

**Cause.** `process_state.py` listed the first three variables as each process's own. Any order counted as the import's.

**Fix.** They are compared, apart from the opener that `urlopen` creates, a console that the program does not name, and a prompt's last
result. An order counts if the program modifies the variable by name or calls its setter. Comparing all of rich refused a program after
a progress bar, because its styles store `hash()`.

**Open.** A new order that the program sets indirectly, in a variable that also holds the order of a set. The controls can agree on
a small set by chance, so counting such an order would refuse or end reuse at random. `polars.Config.set_float_precision` is
[hidden native state](../function-state.md#what-remains).

**Tests.** `tests/api/test_library_changes.py`, `tests/known_issues/test_reordered_values.py`, `tests/known_issues/test_unreadable_state.py`.
