# Workers lacked the setting of a plugin

**Found by** the developer of the comparison of packages (a model), as a limit.

**Symptom.** The program sets `engine.LIMIT`, and the function calls `reader.get_limit("engine")`, which imports that package by name. The job
committed the results of the default limit.

**Cause.** Only the function's packages and their requirements are compared with a new process.

**Fix.** A package that the program imports is compared too if a string in the function's code, in a default or in a variable that it names is that
package's name, or if it has an entry point in a group that is named after a compared package, as in `fsspec.specs`.

**Options not taken.** They were judged, not built.

| Option | Why it lost |
|---|---|
| Compare all loaded packages | Each function would depend on the notebook's plots, and require Matplotlib on workers. |
| Compare each package that the program calls and that a compared package's source names | pandas names Matplotlib, and SciPy names PyTorch. |
| Take the strings of all data that the function holds | The vocabulary of a text model holds `torch` and `requests`. |
| Fail when a worker imports a package that the program has loaded and not compared | pandas imports its engines on demand, so unchanged packages would fail jobs. |

**Still open.** A plugin whose name is only in data, such as a dictionary of options, or only in the source of the package that imports it. In the
latter case a direct assignment is sent (`tests/known_issues/test_undeclared_packages.py`).

**Tests.** `test_setting_of_a_plugin_is_sent`, `test_plugin_of_an_unused_package_is_not_compared`.
