# Sending every change to installed modules

## The problem

Release 0.7.0 searched the program's bytecode for statements that might change a package, and compared only the variables that this
search found. A change that it could not attribute was dropped. Testers (models) found eight ways past it, all with wrong rows and
exit code 0: a constructor, a class method, an import in a function, `+=`, a table that another module reads, a patched class.

## Options

A study (by a model) built each option on 0.7.0, and ran 12 reproductions and 105 ordinary programs.

| Option | Fixed, of 12 | Why it was chosen or lost |
|---|---|---|
| Compare all variables | 7 | **Chosen.** It protects every row. |
| Observe the files that imports open, with two direct fixes | 4 | **Chosen.** |
| Compare the results of sampled calls | 8, by refusal | It fixed none of six variants with one late row, and makes extra calls, which 30 tests noticed. |
| Fork the executors from the program | 9, estimated | OpenMP, Polars and a thread pool hung in a fork, and a cluster cannot fork. |
| Permit only a closed list of packages | 2 | It refused 44 of 104 ordinary programs. |

## The mechanism

1. `library_digests.py` hashes each variable and class attribute of the standard library and of the function's packages: 9,200 for
   a plain function, and about 39,000 distinct values with scikit-learn and pandas. It runs no Python method of the objects.
2. A second new process does the same without the program's modules, beside the one that imports them.
3. `library_changes.py` sends what differs between the program and the import, through the existing pickle and comparison. What
   differs between the two processes is a local module's own configuration: it joins the identity, and workers check it.
4. If a package's variable cannot be pickled, the comparison is repeated with all the modules that the program has imported from
   those packages, which workers then import too. If it still differs, the function is refused.

The search for uses (`find_settings`) is deleted. `program_changes.py` remains for native state, and as a reason to send more.

## What differs without being a change

| Kind | Example | Treatment |
|---|---|---|
| A process's own state | `sys`, `logging`, pools, IPython's `builtins.runfile` | The closed list in `process_state.py` |
| What each import creates differently | The order of `list(set)`, a start time, a table by `id()` | Four more processes with different hash seeds show the unstable parts of a variable, and only its other parts count. Six more examine an order on which they agree. A value that a setter or a statement can replace, such as a random seed, is still sent. |
| Initialization on first use | `_is_ready = True`, py3langid's model | Workers call the initializer, if a new process then has an equal variable. A copied flag would skip its native calls. If only getters read the variable, it is left to them and is not part of the identity. |
| A client that is created on first use | `huggingface_hub`'s, after a download | The worker's own, if it holds a socket or TLS context, and only a function without parameters creates it |
| A cache | `numpy.finfo._finfo_cache`, `ipaddress._netmask_cache` | Omitted if the program does not name it, only getters fill it, and it is named `*cache` or cannot be pickled. A function that is refused with other variables named `*cache` is tried without them. |

The last row is a guess. Without it, a notebook that trains was refused, and a nightly program that parses another network mask each
night lost its reuse (found by a tester, a model). Other caches are sent, and end reuse when they change.

## Wrong guesses

- Ignoring each unstable variable as a whole loses `OPTIONS["limit"] = 5` beside a timestamp.
- Labelling the parts of a dictionary by integer keys made a table by `id()` look changed, and replaced the worker's.
- An update in place also changed the aliases of a replaced table. The aliases are now sent with it.
- The planner raises the recursion limit, so the second job of a session had another identity than the first.
- Describing `matplotlib.rcParams` through its own `__getitem__` chose a backend, and changed the digest of another variable.
- Importing lazy modules in a fork would miss the program's updates, and could hang. They are imported after the function is loaded.
- Any function with parameters that assigns an unstable variable counted as its setter, so fsspec's process id ended each reuse.
- Sending a lazily loaded model by value took 28 s for langdetect; calling its initializer takes 2.9 s.

## Cost

Seconds for a whole command over 100 rows, as the median and range of five alternating runs on five cores of a busy machine:

| Command | 0.7.0 | Now |
|---|---|---|
| `sql --functions`, standard library | 1.49 (1.26–1.63) | 1.55 (1.28–1.88) |
| `sql --functions`, with NumPy, PyArrow and DuckDB | 2.01 (1.87–2.32) | 2.69 (2.35–2.93) |
| `sql --functions`, loading a scikit-learn model | 8.35 (6.28–8.70) | 8.97 (8.13–10.05) |
| A nightly program, standard library | 2.03 (1.73–2.19) | 2.34 (2.24–2.92) |

An earlier round under less load gave 1.52 and 1.60 s for the nightly program. The added work is one more import of the packages, in
parallel, and their hashes: 0.05 s for the standard library in each action, and about 0.6 s with scikit-learn.

The files keep their identity: five processes with random hash seeds gave one digest for each file. A notebook that plots and trains with
scikit-learn spends 11 to 15 s in `create_function` instead of 3 s, and about 3 s more in each action (single runs). Its identity was
equal in two runs. The extra processes start only if something differs, so `process_state.py` also lists the unstable variables of
NumPy, SciPy and pandas. With any other difference, they and a second import about double the time: a tester (a model) measured 17.2 s
against 7.9 s for a module that fits a logistic regression at import, before its variables were listed.

Programs with trial calls of scikit-learn, LightGBM, pandas, Polars, Matplotlib, spaCy, NLTK, tldextract, jieba, langdetect, py3langid,
lxml, Beautiful Soup and pydantic gave their own results.

With PyTorch, a capture took 19 s on a busy machine, and 21 s with a cached loader of a transformers model. After a trial call of that
loader it took 94 s, because the call imports and changes dozens of registries. Those of PyTorch's compiler hold native objects whose
caches a call fills, so `process_state.py` lists them.

## What remains

- **A package that is imported on demand without being required** is compared only if [something names it](bugs/bug-plugin-setting-not-sent.md)
  (`test_undeclared_packages.py`).
- **Credentials that the program gives a compared package are stored with the job**, like any other variable. No rule tells a key from a setting.
- **`tempfile.tempdir` is not sent**, on purpose. Like `TMPDIR`, it names a directory of one machine, which a worker may lack.
- **Hidden native state** has had five attempts, and gets no further rule (`test_unreadable_state.py`). Only the sampled calls refused
  its two recorded programs, and a program whose native change only one late row reads still committed a wrong row with them. With the
  native rules disabled, five refusal tests gave wrong results, so those rules stay.
