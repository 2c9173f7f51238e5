"""What a generator hands to the differential check."""

from dataclasses import dataclass
from pathlib import Path

from partita.ir.quoting import quote_string


@dataclass(frozen=True)
class Query:
    setup: str
    sql: str
    is_ordered: bool = False
    bucket_columns: tuple[str, ...] = ()
    """Output columns by which it may be bucketed."""
    is_exact: bool = False
    """Whether no operator chooses between equal values, such as 0.0 and -0.0, so that the outputs' text must agree."""
    copy_options: str = ""
    subjects: tuple[str, ...] = ()
    """The catalog entries that it exercises, such as "function abs"."""
    may_lose_values: bool = False
    """Whether DuckDB takes the input's types from a few rows, or from one of several files that differ in them."""
    oracle_sql: str | None = None
    """What DuckDB runs in place of sql."""
    contradicts_csv_dialect: bool = False
    """Whether a reader option makes valid records of the CSV files invalid."""
    is_quadratic: bool = False
    """Whether it joins millions of pairs of rows, which takes minutes with shrunken buffers."""
    other_outputs: tuple["Query", ...] = ()
    """Further COPY statements of the script. They have no setup of their own."""
    reordered_forms: tuple[str, ...] = ()
    """sql with its input rows in other orders."""
    needs_optimizer: bool = False
    """Whether DuckDB's optimizer defines the expected values, so that a simpler plan is no evidence."""
    is_recursive: bool = False
    needs_fallback: bool = False
    """Whether each stage with unbounded state runs out of memory, under every seed."""

    def format_copy(self, directory: Path) -> str:
        return ";\n".join(
            f"COPY ({output.sql}) TO {quote_string(str(path))} (FORMAT parquet, {output.copy_options})"
            for path, output in self.locate_outputs(directory).items()
        )

    def locate_outputs(self, directory: Path) -> dict[Path, "Query"]:
        """Returns the query of each COPY statement by its target."""
        return {directory / str(index): query for index, query in enumerate((self, *self.other_outputs))}
