# A call parsed the executor's arguments (partly open)

**Found** by a tester (a model). `parse_known_intermixed_args` returned the defaults, and the job committed wrong rows.

**Cause.** `sys.argv` may hold a secret, so it is sent only if the program's code names it or a parser. Two of `argparse`'s four parsers were listed.

**Fix.** All four are (`test_call_parses_the_programs_intermixed_arguments`).

**Open** (`tests/known_issues/test_program_arguments.py`). A package that reads `sys.argv` itself is not detected. An unused method that parses arguments ends reuse.
Omitting methods that no code names was rejected: a package or a stored bound method can call them, which would give stale rows.
