"""The query generators by name. Consecutive seeds share a data set, which depends on its index alone."""

import random
from collections.abc import Callable
from pathlib import Path

import duckdb

from partita.ir.quoting import quote_string
from partita.model.settings import JobSettings
from tests.fuzz.case import Query
from tests.fuzz.catalog import CatalogGenerator
from tests.fuzz.clauses import generate_clause_query
from tests.fuzz.datasets import Relation, create_tables
from tests.fuzz.files import FileGenerator
from tests.fuzz.hot_groups import create_group_table, generate_group_query
from tests.fuzz.joins import JoinGenerator, create_join_tables
from tests.fuzz.orders import OrderGenerator
from tests.fuzz.queries import QueryGenerator, format_names
from tests.fuzz.recursions import RecursionGenerator
from tests.fuzz.scripts import ScriptGenerator, VariableGenerator
from tests.fuzz.selections import create_page_tables, generate_pipeline_query, generate_selection_query
from tests.support.outputs import write_output_with_manifest

SEEDS_PER_DATASET = 25

QuerySource = Callable[[duckdb.DuckDBPyConnection, random.Random], Query]
"""May write the query's input. If it raises duckdb.Error or DuckDB rejects the query, it is called again."""

_SELF_CONTAINED_GENERATORS = {
    "scalars": (CatalogGenerator, CatalogGenerator.generate_scalar_query),
    "aggregates": (CatalogGenerator, CatalogGenerator.generate_aggregate_query),
    "windows": (CatalogGenerator, CatalogGenerator.generate_window_query),
    "types": (CatalogGenerator, CatalogGenerator.generate_type_query),
    "parquet": (FileGenerator, FileGenerator.generate_parquet_query),
    "text": (FileGenerator, FileGenerator.generate_text_query),
}
GENERATOR_NAMES = (
    *_SELF_CONTAINED_GENERATORS,
    "joins",
    "clauses",
    "nesting",
    "outputs",
    "selections",
    "scripts",
    "recursions",
    "orders",
    "anchors",
    "pipelines",
    "variables",
    "groups",
)
_ROTATION = (*GENERATOR_NAMES, "scalars", "scalars", "scalars", "aggregates", "types", "parquet", "parquet", "joins")


def choose_generator(seed: int) -> str:
    return _ROTATION[seed // SEEDS_PER_DATASET % len(_ROTATION)]


def create_query_source(
    name: str, dataset_index: int, connection: duckdb.DuckDBPyConnection, directory: Path
) -> QuerySource:
    """Writes the data set of the named generator into directory."""
    if name in _SELF_CONTAINED_GENERATORS:
        create_generator, generate_query = _SELF_CONTAINED_GENERATORS[name]
        return lambda cursor, generator: generate_query(create_generator(cursor, directory, generator))
    dataset_generator = random.Random(f"dataset {dataset_index}")
    if name in ("nesting", "outputs", "scripts", "recursions", "orders", "anchors", "variables"):
        tables = create_tables(directory, dataset_generator)
        tables.append(
            _create_bucketed_table(directory / "bucketed", dataset_generator.choice(tables), dataset_generator)
        )
        if name == "recursions":
            return lambda _, generator: RecursionGenerator(generator, tables).generate_recursion()
        if name == "anchors":
            return lambda _, generator: RecursionGenerator(generator, tables).generate_empty_recursion()
        if name == "orders":
            return lambda _, generator: OrderGenerator(generator, tables).generate_script()
        if name == "variables":
            return lambda _, generator: VariableGenerator(generator, tables).generate_script()
        if name == "scripts":
            return lambda _, generator: ScriptGenerator(generator, tables).generate_script()
        generate = QueryGenerator.generate_query if name == "nesting" else QueryGenerator.generate_several_outputs
        return lambda _, generator: generate(QueryGenerator(generator, tables))
    if name in ("selections", "pipelines"):
        create_page_tables(connection, directory, dataset_generator)
        generate_steps = generate_selection_query if name == "selections" else generate_pipeline_query
        return lambda _, generator: generate_steps(directory, generator)
    if name == "groups":
        create_group_table(connection, directory, dataset_generator)
        return lambda _, generator: generate_group_query(directory, generator)
    create_join_tables(connection, directory, dataset_generator)
    if name == "joins":
        return lambda _, generator: JoinGenerator(directory, generator).generate_query()
    return lambda _, generator: generate_clause_query(directory, generator)


def _create_bucketed_table(directory: Path, table: Relation, generator: random.Random) -> Relation:
    fields = table.fields[:4]
    key_names = tuple(field.name for field in generator.sample(fields[:3], generator.choice([1, 1, 1, 2])))
    settings = JobSettings(bucket_count=generator.choice([1, 3, 8]), bucket_output_by=key_names)
    write_output_with_manifest(f"SELECT {format_names(fields)} FROM {table.sql}", directory, settings)
    return Relation(f"read_parquet({quote_string(f'{directory}/*.parquet')})", fields, table.max_row_count)
