"""Adds the UTF8 annotation that old writers omit. In a Delta table the log says which columns are text.

DuckDB would cast such bytes to text with escapes, and its option binary_as_string also applies to binary columns.
"""

from collections.abc import Iterator, Mapping

from duckdb.sqltypes import DuckDBPyType

from partita.duckdb_adapter.type_members import get_children
from partita.execution.parquet import schema, thrift
from partita.execution.parquet.footer import ParquetFooter
from partita.execution.parquet.schema import SchemaNode
from partita.model.identifiers import fold_case

_UTF8 = 0


def annotate_text(footer: ParquetFooter, column_types: Mapping[str, DuckDBPyType]) -> ParquetFooter:
    """Returns footer itself if each VARCHAR within column_types has an annotation."""
    stored = footer.parse_schema()
    leaves = {id(node.element) for node in _list_unannotated_fields(stored.root, column_types)}
    if not leaves:
        return footer
    annotation = {schema.CONVERTED_TYPE: thrift.encode_int32(_UTF8)}
    elements = [item | annotation if id(item) in leaves else item for item in stored.root.list_elements()]
    fields, _ = thrift.read_struct(stored.content, 0, schema.FILE_SCHEMA)
    content = thrift.encode_struct(fields | {schema.FILE_SCHEMA: thrift.encode_struct_list(elements)})[:-1]
    return ParquetFooter.from_serialized_metadata(content + footer.serialized_metadata[len(stored.content) :])


def _list_unannotated_fields(node: SchemaNode, field_types: Mapping[str, DuckDBPyType]) -> Iterator[SchemaNode]:
    types = {fold_case(name): sql_type for name, sql_type in field_types.items()}
    for child in node.children:
        if (sql_type := types.get(fold_case(child.name))) is not None:
            is_bare_list = sql_type.id == "list" and child.get_integer(schema.REPETITION) == schema.REPEATED
            yield from _list_unannotated_leaves(child, get_children(sql_type)["child"] if is_bare_list else sql_type)


def _list_unannotated_leaves(node: SchemaNode, sql_type: DuckDBPyType) -> Iterator[SchemaNode]:
    match sql_type.id, node.children:
        case "varchar", ():
            if (
                node.get_integer(schema.PHYSICAL_TYPE) == schema.BYTE_ARRAY
                and schema.CONVERTED_TYPE not in node.element
            ):
                yield node
        case "struct", _:
            yield from _list_unannotated_fields(node, get_children(sql_type))
        case "map", (entries,):
            for child, child_type in zip(entries.children, get_children(sql_type).values(), strict=False):
                yield from _list_unannotated_leaves(child, child_type)
        case "list", (entries,):
            # In the format's older layouts, the repeated node is the element itself.
            is_element = len(entries.children) != 1 or entries.name in ("array", f"{node.name}_tuple")
            element = entries if is_element else entries.children[0]
            yield from _list_unannotated_leaves(element, get_children(sql_type)["child"])
