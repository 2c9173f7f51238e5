# Sending a function to workers

[A comparison of all variables](function-state.md) has since replaced the search for a package's settings.

## The problem

Each function carried a private pickled copy of the program's local modules. An import in a function's body, a pickle file or
an installed package then loaded a second copy, and the two diverged: `is` was false, and a changed `dict` was lost. Four
modules (692 lines) analyzed bytecode to predict each divergence, or a missing model under `on_error="null"`. Ten ways to get
wrong rows remained. Workers with two versions of a package also committed mixed results.

## Options

| Option | Result |
|---|---|
| More bytecode analysis | Rejected. The bug journals show a new gap after each rule. |
| Ship source and import it, as Ray's `working_dir` does | Silently loses `config.LIMIT = 5`, which worked. |
| Plain cloudpickle for `__main__` | Duplicates subclass registries. The class code stays, frozen. |
| Ship source, send changed variables, compare in a new process | **Chosen.** Of 20 prototype cases, all are exact in a module. In `__main__`, the 13 ordinary ones are exact, six are refused, and a pickle that names a class fails the job. |

## The steps (`udf/capture.py`)

1. `dependencies.py` finds the modules that the function reaches, and hashes each of their variables.
2. A new process imports them, records the files that they open, and hashes the same variables.
3. The variables that differ are pickled with the function. Containers, plain instances and functions are updated in place.
4. The process loads that pickle, and both sides hash everything again. A difference refuses the function.
5. Each executor checks the unchanged variables after its own import.

## Decisions within it

- **Only reached modules are shipped.** Shipping all loaded ones would run unrelated top levels on workers and end reuse after
  unrelated edits. A computed import can escape the search, so executors refuse to import the program's other modules.
- **One traversal serves the comparison and the identity.** It replaced three digests that followed the pickler, and so shared its errors.
  A part of an unchanged variable travels as its index in that traversal, which keeps `rule in rules.RULES` true.
- **Step 5 was not in the plan.** The new process has the submitter's environment and clock, so `os.environ["LIMIT"]` and `date.today()`
  look unchanged and then differ on a worker. Variables of up to 16 KiB carry a copy for that case. Clearing the new process's
  environment was rejected: it breaks `os.environ[NAME]`, and misses a variable that only workers have.
- **Data files are read in place if the worker has equal ones,** and otherwise from a mirror of their paths. A mirror alone
  breaks files that native code opens, which no audit hook sees. Redirecting `open` alone breaks `glob`, `exists` and `numpy.loadtxt`.
- **A library's instances are not compared after loading.** Its pickle may legitimately rebuild them. The program's objects inside them are.
- **A changed object of an installed package is updated in place, not refused,** because `STOP_WORDS.add(...)` is ordinary. An
  assigned variable is refused: a copied `_is_initialized` would skip the initialization.
- **The identity hashes a module's syntax tree, not its text,** so that a comment does not rescore a corpus.
- **Package versions include their requirements,** since SciPy changes scikit-learn's results. A package that the submitter
  lacks has no version to route by, so the job's first task pins it.
- **`on_error="null"` is judged by outcome.** The checks by exception type stay, because they catch a fault of one worker.

## Wrong guesses

- Reading `functools.partial.__dict__` creates it, and changed the next digest. An empty `__dict__` now equals an absent one.
- cloudpickle replaces `__slots__` by a `__dict__` and renames a code object's file. Both caused false refusals at first.
- A PyTorch storage pickles its address, so a model had a new identity in each run. Its content is hashed now.
- Hashing a module's bytecode let a comment change the identity on Python 3.15, where a class body holds its line number.
- A refusal of a `wrapt` decorator in `__main__` looked false, and was right: cloudpickle stores the undecorated function.

## Cost

Seconds for `create_function` and for a local job of three rows, in four alternating runs on four cores of a busy machine:

| Function | 707dfd4 | Now |
|---|---|---|
| In `__main__` | 0.08–0.12, 0.27–0.35 | 0.25–0.28, 0.33–0.55 |
| In a module with a data file | 0.05–0.09, 0.23–0.28 | 0.21–0.23, 0.28–0.32 |
| A scikit-learn model | 0.07–0.11, 1.18–1.51 | 1.77–1.93, 1.74–1.93 |

The new process costs its imports. It runs once for each state, and later actions only hash and pickle. Capturing a set and a
`dict` of a million strings each took 10.8 s every time; it now takes 4.8 s, and then 1.9 s (one run each).
`udf/` grew from 3,200 to over 4,000 lines: the comparison is larger than the analysis that it replaced.

Also tried, in `__main__` and in a module: pydantic, attrs, pandas, PyArrow, scikit-learn, PyTorch, py3langid, regex, toolz,
cytoolz, cachetools and tenacity; and an IPython session with autoreload. `validate_call` with `defer_build` is refused in `__main__`. A TTL
cache that the program has filled and tenacity's statistics hold times, and change the identity in each run.

## What the comparison of variables did not see

About 80 programs ran against the function's own results in the submitter, with fastText, tokenizers, SentencePiece, spaCy,
scikit-learn, LightGBM, jieba, py3langid, a Jupyter kernel, pytest, `-m` and `-c`. Eleven of the first 57 gave wrong rows.

| Gap | Options | Chosen |
|---|---|---|
| Native state changed after import | Refusing every unpicklable object, as 707dfd4 did, refuses fastText. Nothing can read the state. | Refuse a statement that replaces such an object, assigns to it, or calls it and discards the result (`program_changes.py`). |
| A changed `functools.cache` result | An exact comparison would refuse a library's model that has merely been used. Sending the result would send a model. | The new process repeats the cached calls and compares all but a library's instances. Statements cover those. |
| A package's settings | Comparing all its variables cannot tell a setting from a cache. Following every setter would refuse `set_printoptions` and logging calls. | Compare the variables that a statement names, or that a setter shares with a function that workers call. |
| A file that native code opens at import | No audit hook sees it. Watching directories would see other processes. Storing it would put gigabytes into the plan. | inotify watches the paths that the module passes around. Their hashes join the identity, and each executor checks that it opens equal files. |

The statements are evidence, not proof: whether a call changes state that nobody can read is undecidable. Two of the eleven remain
(`numpy.set_printoptions`, `mimetypes.add_type`), and so does a change by a call whose result is used.

Ordinary programs that 707dfd4 ran had become refused: a module that parses `sys.argv`, or has a connection, thread pool or `hash()`
call that the function does not use. A module's `time.time()` also changed the identity in each run. One search by name now finds
the variables that the function uses. An unused one that cannot be pickled is deleted on workers, so a missed use raises.

A task with 100 errors and no result failed the job, and so did one damaged file among good ones. The rule now applies to a worker,
which also catches a faulty worker with small tasks. The price is that a missing model fails the job only at its end.

The comparison made three mechanisms unnecessary, and they are deleted: guarding constructors that `__reduce__` calls, restoring
the attributes that an inherited `__reduce__` omits, and rehashing containers in reference cycles. Such a class is refused in `__main__`.
The second load for hashed classes stays, because a frozen dataclass whose method names a set of its instances is ordinary.

## Allowing known uses instead of recognizing changes

Looking for statements that change a native object missed `result = MODEL.update(...)`, comprehensions, callbacks and aliases. The rule
is now reversed (`udf/native_state.py`): the program may name such an object, or anything that holds it, only for a read that a registered
function also makes. Every function that the program can reach counts, whether or not it ran. Allowing only the one captured function was
rejected, because two functions often share a model. A cached result that the program names is compared exactly, or refused if it is native.

| Input of an import with a native object | Rule |
|---|---|
| A source, data or model file | Refused if its change time follows the program's start. The time of the import is not recorded anywhere. |
| An environment variable that the module's code reads | Refused if it differs from `/proc/self/environ`. Its digest joins the identity, and each executor checks it. |
| Random values | Refused if code that runs at import names their source. The clock is not refused, because modules time their loading. |

For packages, comparing all variables was not tried: nothing in a value tells a setting from a cache. The candidates are the variables that
the program's calls reach inside the package, and all context variables. Plain data is sent whenever it differs, which is harmless for a cache.
Any other difference refuses the function if the call is a setter: its result is discarded, it has none, or it assigns a global variable.
The first version refused an ordinary notebook, because `pandas.testing.assert_frame_equal` fills `_pkg_dir`. A variable that only
functions without parameters assign has received nothing from the program, and is now skipped. Settings in native code need a getter and a
setter each (`udf/process_settings.py`).

Three notebooks that read, group, plot, train and cross-validate with pandas, NumPy, PyArrow, Matplotlib and scikit-learn gave the program's own
results, with and without changed options. So did trial calls of fastText, Pillow, jieba, py3langid, lxml, Beautiful Soup, NLTK, spaCy and PyTorch.
`torch.manual_seed` was refused at first: a package's `random` module is now skipped. A program that plots is refused if its function uses Matplotlib too.

What remains cannot be decided from outside. Native code need not offer a getter, a pickle need not be complete, and
`previous = replace_limit(5)` leaves the same trace as `model = get_model("en")`, which only fills a cache. Refusing both would refuse most
programs that have used a library.

Under `on_error="null"`, the rule for a task stays rejected: it cannot tell a damaged file from a missing model. A job now also fails as soon
as 100 tasks have had errors and none a result. The driver decides that from the saved tasks, so a resumed job fails again. An executor
that stopped by itself would have left its earlier NULL rows to a resumed job.


## Narrowing the hidden state

| Gap | Rejected | Chosen |
|---|---|---|
| A native setting | A getter and a setter for each: emulation without an end. Refusing every discarded native call hits `numpy.copyto` and `time.sleep`. | Refuse a native function that is named like a setter if the function uses its package. Threads, seeds and logging count only if the function names the getter (`native_settings.py`). |
| A native object from the clock | Refusing every reading at import hits modules that time their loading. A tracer does not see the arguments of native calls. | Follow the reading by name through the statements that the import ran (`clock_readings.py`). |
| What a pickle omits | Comparing all of `__dict__` refuses each filled cache and lazily loaded model. | Compare the plain attributes that no query writes (`omitted_attributes.py`). |
| A private variable replaced by a call with a result | | It is a cache only if the function's own callees can assign it. The earlier claim that the two leave the same trace ignored who assigns. |
| A stored `hash()` | Giving workers the program's secret: no `PYTHONHASHSEED` produces it, and the identity would change in each run. A second seed shows nothing, since a pickled integer loads unchanged. | Refuse a pickle that holds the instance's own hash, and a library class whose writing methods call `hash()`. |

Searching all methods of a library's class for `hash()` refused a `DataFrame` with a categorical column, and would have refused one with
nullable integers. Only methods that write an attribute count now, with their callees in the package. `hash(a) == hash(b)` is allowed, and so is a callee's
global memo, which `scipy.sparse.hstack` reaches. One program that had used
scikit-learn, pandas, SciPy, SymPy, NetworkX, Polars, tokenizers, regex, yarl and py3langid could then send an object or call of each.

No rule replaced an older one, so `udf/` grew again. Native `set*` methods of stored objects are refused as well, and the thread stack size is sent. No rule can decide the general case: `previous = f(x)` in native code looks the same for a pure function and for a setter.

## Replacing the guesses by name

| Gap | Rejected | Chosen |
|---|---|---|
| Omitted Python attributes | Telling queries from setters by name. Sending every attribute: a file descriptor, an address or a cached `hash()` (yarl) is wrong on a worker, and so is `_is_loaded` without its model. | Load two copies in the submitting process, and send what differs from them. A file descriptor stays the copy's, another integer that differs between the copies is refused. If the pickle drops an attribute that cannot be pickled, nothing is sent and the rule for native objects applies. |
| A native attribute | Comparing all descriptors: an array's strides differ after a correct pickle. | The fresh process compares those that the program assigns or the function reads. An assignment through an item is refused. |
| A native getter that is also the setter | Refusing every native function that both sides call hits `math.sqrt`. Refusing each discarded call hits `numpy.array` in a warm-up. | Refuse if the program discards the result, the function uses it, and no argument is required. The rule by name stays, since nothing else links `setdefaulttimeout` to `ftplib`. |

The first version sent the engine in a `MultiIndex`'s cache, which pickles but does not load. An attribute must now do both.
`hash()` is followed into a library's dependencies, and the clock into the constructor of a class that holds a native object.

A native method whose effect the pickle omits remains: `array.setflags(...)` leaves the same trace as `tokenizer.enable_truncation(...)`, which is pickled.

The copies had two costs. A copy's `__del__` removed a file of the original, so an object with a finalizer is never copied. And a probe with 90,000 UUIDs,
networks and fractions did not end in 70 s; it takes 23 s (22 s without copies) now that immutable classes are skipped.

## Why the rules by name remain

A rule without names has only the call's shape, and the state after it. `table.sort()` and `table.setflags(write=False)` have one shape,
and the state before either call no longer exists. `x = math.log(2)` and `x = locale.textdomain("a")` likewise differ only inside native code.

| Option | Result |
|---|---|
| Treat every discarded native call as a setter | Refused 3 of 8 ordinary programs that work now (`table.sort()`, `table.fill(7)`, `time.sleep(0)`), and by construction sees neither `getattr` nor a kept result. |
| Call the function on probe rows in both processes | Not built. Invented arguments can reach a paid API or a file, the call loads models in the submitter, and equal results on probes prove nothing about other rows. |
| Delete the rules by name | Not done: `socket.setdefaulttimeout` and `set*` methods would give wrong rows again. They only ever refuse. |
| Resolve `getattr` with a constant name | Not built. It would pass one expected failure and miss the next spelling, so it is one more rule by name. |
