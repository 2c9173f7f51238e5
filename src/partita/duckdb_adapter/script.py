"""Splits a job script into its setup statements, queries and outputs, with DuckDB's parser and tokenizer."""

import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Literal

import duckdb
from msgspec.structs import replace

from partita.duckdb_adapter.copy_options import parse_copy_options, parse_output_path
from partita.duckdb_adapter.copy_targets import find_common_directory
from partita.duckdb_adapter.databases import borrow_database
from partita.duckdb_adapter.table_statements import find_insert_index, find_table_query, parse_insert
from partita.duckdb_adapter.tokens import (
    Token,
    check_unicode_spaces,
    find_token,
    get_text,
    split_tokens,
    strip_parentheses,
    tokenize,
)
from partita.duckdb_adapter.variables import substitute_variables
from partita.model.errors import PlanningError, UnsupportedQueryError, UsageError
from partita.model.functions import PythonFunction
from partita.model.identifiers import fold_case
from partita.model.plan import ParquetOptions
from partita.model.record import Record

_COPY_FORM = "COPY (SELECT ...) TO 'directory' (FORMAT parquet)"
_CREATE_MODIFIERS = ("CREATE", "OR", "REPLACE", "TEMP", "TEMPORARY")
_REWRITES = {
    "UPDATE": "write CREATE OR REPLACE TABLE t AS SELECT * REPLACE (CASE WHEN ... THEN ... ELSE x END AS x) FROM t",
    "DELETE": "write CREATE OR REPLACE TABLE t AS FROM t WHERE (...) IS NOT TRUE",
    "TRUNCATE": "write CREATE OR REPLACE TABLE t AS FROM t LIMIT 0",
    "ALTER": "write CREATE OR REPLACE TABLE t AS SELECT ... FROM t, with the new columns",
    "MERGE": "write CREATE OR REPLACE TABLE t AS SELECT ... FROM t FULL JOIN ...",
    "RECURSIVE": "write CREATE VIEW v AS WITH RECURSIVE t AS (...) FROM t",
    "WITH": "put the query in CREATE TABLE, INSERT or COPY",
    "ROLLBACK": "remove it and the statements that it undoes",
}
_TRANSACTION = re.compile(r"(BEGIN|START)( TRANSACTION| WORK)?( READ WRITE)?|(COMMIT|END)( TRANSACTION| WORK)?")


class SetupStatement(Record, frozen=True):
    kind: Literal["setting", "variable", "macro", "view", "table", "insert", "drop"]
    name: str
    """Unquoted, in the case in which it was written."""
    sql: str
    """The whole statement, without a semicolon."""
    body: str
    """The value of a setting or variable, a query, or the text after a macro's name (parameters first)."""
    line_number: int = 0
    is_temporary: bool = False
    is_conditional: bool = False
    """CREATE has IF NOT EXISTS."""

    @property
    def key(self) -> tuple[str, str]:
        """The catalog and the lower-case name of the entry that a CREATE statement adds."""
        return "temp" if self.is_temporary else "memory", fold_case(self.name)

    @property
    def label(self) -> str:
        """Names a statement with a query in plans and messages."""
        verb = {"table": "CREATE TABLE", "insert": "INSERT INTO"}.get(self.kind, "SET VARIABLE")
        return f"{verb} {self.name} (line {self.line_number})"


class Script(Record, frozen=True):
    setup_statements: tuple[SetupStatement, ...]
    """In a member, those that precede its COPY."""
    query: str
    output_path: str
    """Absolute."""
    options: ParquetOptions
    functions: tuple[PythonFunction, ...] = ()
    members: tuple["Script", ...] = ()
    """One for each of several COPY statements. query is then empty, and output_path is their common directory."""
    line_number: int = 0

    @property
    def outputs(self) -> tuple["Script", ...]:
        return self.members or (self,)


def read_script_file(path: Path) -> str:
    """Decodes a script as the DuckDB shell does: UTF-8, with line endings inside string literals unchanged."""
    try:
        return path.read_bytes().decode("utf-8-sig")
    except OSError as error:
        raise UsageError(f"cannot read the script {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        line_number = error.object.count(b"\n", 0, error.start) + 1
        raise UsageError(f"line {line_number} of the script {path} is not UTF-8: save the file as UTF-8") from error


def parse_script(text: str, variables: Mapping[str, str] | None = None) -> Script:
    text = text.removeprefix("\ufeff")
    if "\0" in text:
        raise PlanningError("the script contains a NUL character: save the file as UTF-8, not UTF-16")
    text = substitute_variables(text, variables or {})
    statements = _remove_transactions(text, _split_statements(text))
    copy_indexes = [index for index, tokens in enumerate(statements) if tokens[0].word == "COPY"]
    if not copy_indexes:
        raise PlanningError(f"the script has no output: end it with {_COPY_FORM}")
    if any(tokens[0].word != "DROP" for tokens in statements[copy_indexes[-1] + 1 :]):
        raise UnsupportedQueryError("A statement after COPY", "a job ends with its output", "remove it or move it up")
    setup_statements: list[SetupStatement] = []
    copies: list[Script] = []
    for tokens in statements[: copy_indexes[-1] + 1]:
        if tokens[0].word == "COPY":
            copies.append(_parse_copy(text, tokens, tuple(setup_statements)))
        else:
            setup_statements.append(_parse_setup_statement(text, tokens))
    if len(copies) == 1:
        return copies[0]
    directory = find_common_directory([copy.output_path for copy in copies])
    return Script(tuple(setup_statements), "", directory, ParquetOptions(), members=tuple(copies))


def parse_setup_statements(text: str) -> tuple[SetupStatement, ...]:
    """Parses text that holds only SET, CREATE MACRO and CREATE VIEW statements."""
    statements = tuple(_parse_setup_statement(text, tokens) for tokens in _split_statements(text))
    if any(statement.kind in ("table", "insert", "drop") for statement in statements):
        raise UnsupportedQueryError(
            "CREATE TABLE, INSERT or DROP in a session",
            "a table exists only within one job",
            "use CREATE OR REPLACE VIEW, or pass the whole script to Session.submit",
        )
    return statements


def _split_statements(text: str) -> list[list[Token]]:
    try:
        with borrow_database() as connection:
            statements = connection.extract_statements(text)
            check_unicode_spaces(text, connection)
    except duckdb.Error as error:
        raise PlanningError(str(error)) from error
    if any(statement.named_parameters for statement in statements):
        raise UnsupportedQueryError("A prepared statement parameter", "a job has no bound values", "use --var")
    return split_tokens([token for token in tokenize(text) if token.kind != "comment"], ";")


def _remove_transactions(text: str, statements: Sequence[list[Token]]) -> list[list[Token]]:
    """BEGIN and COMMIT change nothing, because a job is one transaction."""
    remaining, is_open = [], False
    for tokens in statements:
        if not (match := _TRANSACTION.fullmatch(" ".join(token.word for token in tokens))):
            remaining.append(tokens)
        elif is_open == bool(match[1]):
            state = "a transaction is already active" if is_open else "no transaction is active"
            raise PlanningError(f"{tokens[0].word} on line {_get_line_number(text, tokens)}: {state}")
        else:
            is_open = not is_open
    return remaining


def _get_line_number(text: str, tokens: Sequence[Token]) -> int:
    return text.count("\n", 0, tokens[0].start) + 1


def _parse_setup_statement(text: str, tokens: Sequence[Token]) -> SetupStatement:
    return replace(_parse_statement(text, tokens), line_number=_get_line_number(text, tokens))


def _parse_statement(text: str, tokens: Sequence[Token]) -> SetupStatement:
    sql = get_text(text, tokens)
    if tokens[0].word == "SET" and (operator_index := find_token(tokens, "=", "TO")) is not None:
        kind: Literal["setting", "variable"] = "variable" if tokens[1].word == "VARIABLE" else "setting"
        return SetupStatement(kind, tokens[operator_index - 1].name, sql, get_text(text, tokens[operator_index + 1 :]))
    if [token.word for token in tokens[:3]] == ["SET", "TIME", "ZONE"]:
        return SetupStatement("setting", "TimeZone", sql, get_text(text, tokens[3:]))
    kind_index = next(index for index, token in enumerate(tokens) if token.word not in _CREATE_MODIFIERS)
    if tokens[0].word == "CREATE" and tokens[kind_index].word in ("MACRO", "FUNCTION", "VIEW", "TABLE"):
        is_temporary = tokens[kind_index - 1].word in ("TEMP", "TEMPORARY")
        return replace(_parse_definition(text, sql, tokens[kind_index:]), is_temporary=is_temporary)
    if find_insert_index(tokens) is not None:
        insert = parse_insert(sql)
        return SetupStatement("insert", insert.table_name, sql, insert.add_ctes(insert.query))
    if tokens[0].word == "DROP" and tokens[1].word in ("TABLE", "VIEW", "MACRO", "FUNCTION"):
        name_token = tokens[-2] if tokens[-1].word in ("CASCADE", "RESTRICT") and tokens[3:] else tokens[-1]
        return SetupStatement("drop", name_token.name, sql, "")
    raise UnsupportedQueryError(
        f"The statement {' '.join(token.word for token in tokens[: kind_index + 1])} "
        f"on line {_get_line_number(text, tokens)}",
        "a script has only SET, CREATE MACRO, CREATE VIEW, CREATE TABLE, INSERT, DROP and COPY",
        _REWRITES.get(tokens[kind_index].word, "remove it"),
    )


def format_redefinition(sql: str) -> str:
    """Returns a CREATE VIEW or CREATE MACRO statement with OR REPLACE, which excludes IF NOT EXISTS."""
    tokens = [token for token in tokenize(sql) if token.kind != "comment"]
    words = [token.word for token in tokens]
    end = next(index for index, word in enumerate(words) if word not in _CREATE_MODIFIERS) + 1
    name_token = tokens[end + 3 if words[end : end + 3] == ["IF", "NOT", "EXISTS"] else end]
    kind = " ".join(word for word in words[:end] if word not in ("CREATE", "OR", "REPLACE"))
    return f"CREATE OR REPLACE {kind} {sql[name_token.start :]}"


def _parse_definition(text: str, sql: str, tokens: Sequence[Token]) -> SetupStatement:
    """Parses tokens that start at MACRO, FUNCTION, VIEW or TABLE."""
    is_conditional = [token.word for token in tokens[1:4]] == ["IF", "NOT", "EXISTS"]
    name_token, *definition = tokens[4 if is_conditional else 1 :]
    if definition[0].text == ".":
        raise UnsupportedQueryError(f"A schema name in CREATE {tokens[0].word}", "a job has one schema", "omit it")
    statement = SetupStatement("macro", name_token.name, sql, get_text(text, definition), is_conditional=is_conditional)
    if tokens[0].word == "TABLE":
        return replace(statement, kind="table", body=find_table_query(text, definition))
    if tokens[0].word != "VIEW":
        return statement
    as_index = find_token(definition, "AS")
    assert as_index is not None
    return replace(statement, kind="view", body=get_text(text, definition[as_index + 1 :]))


def _parse_copy(text: str, tokens: Sequence[Token], setup_statements: tuple[SetupStatement, ...]) -> Script:
    to_index = find_token(tokens, "TO", "FROM")
    if to_index is None or tokens[to_index].word == "FROM":
        raise UnsupportedQueryError("COPY FROM", "only readers list files", "write INSERT INTO t FROM read_csv('path')")
    target_tokens = tokens[to_index + 1 :]
    path_end = _find_path_end(target_tokens)
    output_path = parse_output_path(text, target_tokens[:path_end])
    option_tokens = target_tokens[path_end:]
    if option_tokens and option_tokens[0].word == "WITH":
        option_tokens = option_tokens[1:]
    if option_tokens and option_tokens[0].text != "(":
        raise UnsupportedQueryError("COPY options without parentheses", "they are CSV options", f"write {_COPY_FORM}")
    options = parse_copy_options(text, strip_parentheses(option_tokens), output_path)
    query = _get_query(text, tokens[1:to_index])
    return Script(setup_statements, query, output_path, options, line_number=_get_line_number(text, tokens))


def _find_path_end(tokens: Sequence[Token]) -> int:
    closing_index = find_token(tokens, ")")
    if tokens[0].text == "(" and closing_index is not None:
        return closing_index + 1
    return find_token(tokens, "WITH", "(") or len(tokens)


def _get_query(text: str, tokens: Sequence[Token]) -> str:
    """Converts (SELECT ...), table or table (columns) to a SELECT."""
    if tokens[0].text == "(":
        return get_text(text, tokens[1:-1])
    columns_index = find_token(tokens, "(")
    column_list = "*" if columns_index is None else get_text(text, tokens[columns_index + 1 : -1])
    return f"SELECT {column_list} FROM {get_text(text, tokens[:columns_index])}"
