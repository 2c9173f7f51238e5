# The field defaults of a module's pydantic or msgspec model were neither hashed nor compared

**Found** by a tester (a model). With `offset: int = int(os.environ["OFFSET"])`, another value left the function's identity unchanged, and a worker with its own value
gave wrong rows. A dataclass failed the job. pydantic's [changing identity](bug-process-values-in-identity.md) had hidden the first part.

**Cause.** A module's class is compared through its attributes, except for data with names like `__pydantic_fields__`. These models keep their defaults only there.

**Fix.** The class's digest covers the defaults, and pydantic's aliases and constraints.

**Limits.** A default that each import computes anew, such as `datetime.now()`, changes the identity but keeps the worker's value. A refusal would also hit models that no call uses.
The arguments of a `default_factory` and the `metadata` of a dataclass field are not covered.

**Tests.** `tests/api/test_process_values.py`, with an imitation of pydantic. The real package was checked by a script.
