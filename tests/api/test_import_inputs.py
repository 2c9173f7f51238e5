"""What the import of a local module reads is sent, is checked on workers, and joins the function's identity."""

import hashlib
import sqlite3
from contextlib import closing

import duckdb
import pytest

from tests.api.test_program_changes import compute_identity
from tests.support.stored_functions import (
    ProgramError,
    call_stored_function,
    evaluate_on_worker,
    store_function,
    write_files,
)

LAZY_FUNCTION = "def get():\n import words\n return words.WORDS"
WORD_SOURCES = [
    "from pathlib import Path\nWORDS = Path(__file__).with_name('words.txt').read_text()",
    "from pathlib import Path\nWORDS = ''.join(path.read_text() for path in Path().glob('*.txt'))",
]


@pytest.mark.parametrize("source", WORD_SOURCES)
def test_module_that_a_function_imports_has_its_files(tmp_path, source):
    assert evaluate_on_worker(tmp_path, {"words.py": source, "words.txt": "spam"}, LAZY_FUNCTION, "get") == "'spam'"


def test_identity_covers_the_files_of_a_lazy_import(tmp_path):
    identities = []
    for text in ("spam", "spam", "eggs"):
        write_files(tmp_path, {"words.py": WORD_SOURCES[0], "words.txt": text})
        identities.append(compute_identity(tmp_path, LAZY_FUNCTION))
    assert identities[0] == identities[1] != identities[2]


def test_identity_covers_the_variables_of_a_lazy_import(tmp_path):
    source, identities = "import glob, time\nSTARTED_AT, WORDS = time.time(), sorted(glob.glob('*.txt'))", []
    for name in ("first.txt", "first.txt", "second.txt"):
        write_files(tmp_path, {"words.py": source, name: ""})
        identities.append(compute_identity(tmp_path, LAZY_FUNCTION))
    assert identities[0] == identities[1] != identities[2]


def test_each_submission_reads_the_files_of_a_lazy_import(tmp_path):
    definitions = f"{LAZY_FUNCTION}\nfrom partita.udf.capture import capture_code\ncapture_code(get)\n"
    definitions += "with open('words.txt', 'w') as file: file.write('eggs')"
    files = {"words.py": WORD_SOURCES[0], "words.txt": "spam"}
    assert evaluate_on_worker(tmp_path, files, definitions, "get") == "'eggs'"


@pytest.mark.parametrize(
    ("connect", "expression", "module_name"),
    [
        (sqlite3.connect, "sqlite3.connect(os.path.join(DIRECTORY, os.environ['NAME']))", "rules"),
        (sqlite3.connect, "sqlite3.connect(os.path.join(DIRECTORY, os.environ['NAME']))", "words"),
        (duckdb.connect, "duckdb.connect(f\"{DIRECTORY}/{os.environ['NAME']}\", read_only=True)", "rules"),
        (
            duckdb.connect,
            "duckdb.connect().execute(f\"ATTACH '{DIRECTORY}/words.db' (READ_ONLY); DETACH words\")",
            "rules",
        ),
    ],
    ids=["sqlite", "lazy_sqlite", "formatted_path", "closed_file_in_sql"],
)
def test_identity_covers_a_database_that_an_import_opens(tmp_path, connect, expression, module_name):
    source = f"import duckdb, os, sqlite3\nDIRECTORY = os.path.dirname(__file__)\nWORDS = {expression}\n"
    write_files(tmp_path, {"words.py": source})
    rules_source = f"{source}def get(): return WORDS" if module_name == "rules" else LAZY_FUNCTION
    identities = []
    for table_name in ("first", "second"):
        with closing(connect(tmp_path / "words.db")) as connection:
            connection.execute(f"CREATE TABLE {table_name} (word TEXT)")
        identities.append(compute_identity(tmp_path, rules_source, NAME="words.db"))
    assert identities[0] != identities[1] == compute_identity(tmp_path, rules_source, NAME="words.db")


CONFIG_FILES = {
    "config.py": "SALT, LIMIT = b'test', 1\ndef get_salt(): return SALT",
    "site-packages/package.py": "from hashlib import md5\nMODEL = None\ndef load(s):\n global MODEL\n MODEL = md5(s)",
}


@pytest.mark.parametrize(
    "source",
    [
        "MODEL = hashlib.md5(config.SALT)",
        "from config import SALT as salt\nMODEL = hashlib.md5()\nMODEL.update(salt)",
        "MODEL = hashlib.md5(config.get_salt())",
        "package.load(config.SALT)",
    ],
)
def test_native_object_from_a_changed_variable_is_refused(tmp_path, source):
    files = CONFIG_FILES | {"rules.py": f"import config, hashlib, package\n{source}"}
    function = f"lambda: rules.{'package.' * source.startswith('package')}MODEL.hexdigest()"
    with pytest.raises(ProgramError, match=r"MODEL may depend on \w+\.(SALT|salt)"):
        evaluate_on_worker(tmp_path, files, "import config; config.SALT = b'production'; import rules", function)


def test_native_object_beside_a_changed_variable_is_accepted(tmp_path):
    files = CONFIG_FILES | {
        "rules.py": "import config, hashlib\nMODEL, LIMIT = hashlib.md5(config.SALT), 1\nSIZE = config.LIMIT"
    }
    definitions = "import config; config.LIMIT = 5; import rules"
    result = evaluate_on_worker(tmp_path, files, definitions, "lambda: (rules.MODEL.hexdigest(), rules.SIZE)")
    assert result == repr((hashlib.md5(b"test").hexdigest(), 5))


def test_worker_that_defines_another_function_body_fails(tmp_path, monkeypatch):
    monkeypatch.setenv("STRICT", "1")
    source = "import os\nif os.environ['STRICT']:\n def get(): return 3\nelse:\n def get(): return 1"
    code = store_function(tmp_path, {"rules.py": source}, "import rules", "rules.get")
    assert call_stored_function(code, tmp_path) == "3"
    with pytest.raises(ProgramError, match=r"another value of rules\.get"):
        call_stored_function(code, tmp_path, STRICT="")


def test_worker_must_have_the_environment_of_a_loader_that_an_import_calls(tmp_path, monkeypatch):
    monkeypatch.setenv("LIMIT", "5")
    source = "import functools, os\n@functools.cache\ndef load(): return os.environ['LIMIT']\nload()"
    code = store_function(tmp_path, {"rules.py": source}, "import rules", "lambda: rules.load()")
    assert call_stored_function(code, tmp_path) == "'5'"
    with pytest.raises(ProgramError, match="environment variable LIMIT at import"):
        call_stored_function(code, tmp_path, LIMIT="6")


@pytest.mark.parametrize("pattern", ["lists/*.csv", "lists/**/?.csv"])
def test_identity_covers_the_files_of_a_glob_that_an_import_loads_into_a_database(tmp_path, pattern):
    source = f"""import duckdb
DATABASE = duckdb.connect()
DATABASE.execute("CREATE TABLE words AS FROM read_csv('{pattern}')")
def get(): return DATABASE.execute("FROM words").fetchall()"""
    identities = []
    for word in ("old", "new", "new"):
        write_files(tmp_path, {"lists/a.csv": f"word\n{word}\n"})
        identities.append(compute_identity(tmp_path, source))
    assert identities[0] != identities[1] == identities[2]
