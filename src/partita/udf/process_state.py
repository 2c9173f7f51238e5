"""The closed list of installed modules and variables that belong to each process, and are neither compared nor sent."""

import functools
import sys
from collections.abc import Collection
from types import FunctionType, MethodType
from typing import Any

_RESOURCE_MODULES = (
    *("subprocess", "multiprocessing", "concurrent", "asyncio", "_asyncio", "logging"),
    *("loguru", "tqdm", "joblib.externals.loky", "threadpoolctl"),
)
_RESOURCE_CLASSES = {
    *(
        ("threading", "Thread"),
        ("ctypes", "CDLL"),
        ("_socket", "socket"),
        ("_io", "FileIO"),
        ("_weakrefset", "WeakSet"),
    ),
    *(("weakref", name) for name in ("ReferenceType", "ProxyType", "CallableProxyType", "finalize")),
    *(("weakref", name) for name in ("WeakKeyDictionary", "WeakValueDictionary")),
}
_HOST_MODULES = (
    *("IPython", "ipykernel", "comm", "google.colab", "marimo", "_pytest", "coverage", "debugpy", "pydevd"),
    *("_pydev_bundle", "_pydevd_bundle"),
)
"""They run the program, and install their hooks in other modules."""
_PROCESS_MODULES = (
    *_RESOURCE_MODULES,
    *_HOST_MODULES,
    *("faulthandler", "filelock", "zoneinfo._zoneinfo"),
    *("sys", "site", "signal", "threading", "_thread", "atexit", "weakref", "typing", "partita", "cloudpickle"),
    *("importlib", "_frozen_importlib", "_frozen_importlib_external", "zipimport", "pkgutil", "runpy", "ctypes"),
    *("warnings", "_warnings", "_py_warnings", "traceback", "linecache", "inspect", "pdb", "bdb", "getpass", "pydoc"),
    *("doctest", "unittest", "readline", "rlcompleter", "webbrowser", "this", "antigravity", "distutils"),
    *("numpy.f2py", "joblib.executor", "joblib._multiprocessing_helpers", "psutil", "torch.cuda", "torch.distributed"),
    *("matplotlib._pylab_helpers", "matplotlib.pyplot", "matplotlib.backends", "pandas.plotting"),
    *(f"torch.{name}" for name in ("_library.simple_registry", "_decomp", "_refs", "_meta_registrations", "_dynamo")),
    *(f"torch.{name}" for name in ("_subclasses", "_higher_order_ops", "nn.utils._expanded_weights")),
)
"""Processes, devices, imports, diagnostics, compilers and open figures. process_settings.py sends their settings."""
_PROCESS_DATA_MODULES = {
    *("os", "posix", "tempfile", "random", "time", "platform", "sysconfig", "uuid", "_ctypes", "gc", "tokenize"),
    *("re", "copy", "copyreg", "pickle", "_strptime"),
}
"""Their functions and classes are compared. Their data describes the machine, or is a cache."""
_PROCESS_NAMES = {
    "builtins": {"input", "exit", "quit", "help", "copyright", "credits", "license", "display", "get_ipython"},
    "encodings": {"_cache"},
    "click.globals": {"_local"},  # The running command, with all its options.
    "_csv": {"_dialects"},  # process_settings.py sends them.
    **{name: {"DefaultContext"} for name in ("decimal", "_decimal")},  # process_settings.py sends it.
    "urllib.request": {"_url_tempfiles"},
    # IPython registers converters. native_settings.py refuses those of the program.
    **{name: {"adapters", "converters"} for name in ("sqlite3", "sqlite3.dbapi2", "_sqlite3")},
    # These differ between imports. library_changes.py would need further processes to find that out.
    **{f"numpy._core.{name}": {"allTypes"} for name in ("_type_aliases", "numerictypes")},
    **{f"scipy.stats.{name}": {"pairs"} for name in ("_continuous_distns", "_discrete_distns")},
    "polars": {"jemalloc_conf", "override"},
    "pandas._libs.tslibs.strptime": {"_TimeRE_cache", "_regex_cache"},
    "pandas._libs.parsers": {"_NA_VALUES"},
    "pandas._libs.tslibs.offsets": {"RelativeDeltaOffset._attributes"},
    "pandas.core.computation.expr": {f"{name}ExprVisitor.unsupported_nodes" for name in ("Base", "Pandas", "Python")},
    "scipy.sparse._data": {"name", "npfunc"},
    "scipy.spatial.distance": {"_METRIC_ALIAS"},
    # Imports and constants on demand.
    "dataclasses": {"_MODULE_IDENTIFIER_RE"},
    "urllib.parse": {"_hostprog", "_typeprog", "_portprog", "_hextobyte"},
    "base64": {"_b32tab2", "_b32rev", "_a85chars", "_a85chars2", "_b85chars", "_b85chars2", "_b85dec"},
    "pyarrow._dataset": {"_dataset_pq"},
    "pyarrow._dataset_parquet": {
        *("parquet_encryption_enabled", "set_decryption_config", "set_decryption_properties", "set_encryption_config")
    },
    # Tables for documentation and validation, which imports and calls annotate.
    "scipy._lib._array_api": {"xp_capabilities_table"},
    "scipy.ndimage._support_alternative_backends": {"capabilities", "capabilities_dict", "default_capabilities"},
    "scipy.special._support_alternative_backends": {"_needs_betainc", "_special_funcs"},
    "sklearn.linear_model._logistic": {"LogisticRegression._parameter_constraints"},
    # Caches whose content depends on the process.
    **{f"regex.{name}": {"_locale_sensitive", "_named_args"} for name in ("_main", "regex")},
    "scipy.sparse._sputils": {"_upcast_memo"},
    "sklearn.utils._openmp_helpers": {"_CPU_COUNTS"},
}


def is_process_module(name: str) -> bool:
    """The top level of rich is compared, because it holds the console that a program can configure."""
    return _is_within(name, _PROCESS_MODULES) or name.startswith("rich.")


def is_host_object(value: object) -> bool:
    """Whether a notebook, debugger or test runner defines value or its class."""
    value = value.__func__ if type(value) is MethodType else value
    name = value.__globals__.get("__name__") if type(value) is FunctionType else type(value).__module__
    return _is_within(str(name), _HOST_MODULES)


def is_displayed_value(value: object) -> bool:
    """Whether value, which builtins._ holds, is the last result of an interactive prompt and not a translator."""
    if type(value) is MethodType:
        return value.__func__.__module__ != "gettext"
    return type(value) is not FunctionType or hasattr(sys, "ps1")


def has_process_data(module_name: str) -> bool:
    return module_name in _PROCESS_DATA_MODULES


def list_process_names(module_name: str) -> Collection[str]:
    return _PROCESS_NAMES.get(module_name, ())


def is_process_attribute(cls: type, name: str) -> bool:
    """Each file system class of fsspec, also a plugin's, keeps its last instance's key, a hash of the process id."""
    return name == "_latest" and any(base.__module__ == "fsspec.spec" for base in cls.__mro__)


@functools.lru_cache(8192)
def is_resource_class(cls: Any) -> bool:
    """Whether its instances are threads, pools, connections, loggers, loaded libraries or weak references."""
    names = [(str(base.__module__), base.__name__) for base in cls.__mro__]
    return any(name in _RESOURCE_CLASSES or _is_within(name[0], _RESOURCE_MODULES) for name in names)


def _is_within(name: str, package_names: tuple[str, ...]) -> bool:
    return name.startswith(package_names) and any(f"{name}.".startswith(f"{item}.") for item in package_names)
