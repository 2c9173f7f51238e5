# A scalar function received timestamps in the worker's time zone

**Found by** a tester of the clients (a model).

**Symptom.** Under `SET TimeZone = 'Asia/Tokyo'`, a function that returns `timestamp.date()` committed the day of the
workers' zone, UTC. Arrow functions were not affected.

**Cause.** DuckDB fixes the zone of a scalar function's arguments when the function is registered. Executors and the
planner registered functions before they applied the job's settings.

**Fix.** Both set the zone first.

**Limit.** The planner cannot apply a zone that comes from a variable or a macro before it binds the script. A call with
constant arguments that DuckDB evaluates while binding then still gets the client's zone.

**Cost.** One more run of the job's `SET` statements in each executor of a job with functions.

**Test.** `tests/api/test_function_time_zone.py`.
