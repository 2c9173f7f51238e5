# A submission did not return after a plot

**Found by** the author of a study (a model).

**Symptom.** A function that uses Matplotlib in a program with an open figure was not submitted within 200 s.

**Cause.** The open figures counted as a setting. Each of a figure's 469 objects was then copied together with all the others, to find the
attributes that its pickle omits.

**Fix.** Open figures are the worker's own, and such a function gives the program's results. One that holds a figure, or another cycle of
300 such objects, is refused within seconds. A shallow copy was rejected, because `__setstate__` could change the program's objects.

**Tests.** `test_large_cycle_of_instances_with_their_own_pickles_is_refused`. The tests do not depend on Matplotlib, so the plots were run once outside them.
