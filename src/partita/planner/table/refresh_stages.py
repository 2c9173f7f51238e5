"""Turns a plan that writes every selected row into one that changes only the difference from the table."""

from msgspec.structs import replace

from partita.model.plan import (
    Column,
    ExchangeInput,
    ExchangeOutput,
    FetchInput,
    Plan,
    ScanInput,
    SinkOutput,
    Stage,
    StageInput,
    TableSink,
    TableStepCall,
)
from partita.model.table import TableStep

LOCATED_COLUMN, REWRITTEN_COLUMN = "origins", "rewritten rows"
"""The steps read no source column. They name columns only so that their tasks are sized by those widths."""


def add_refresh_stages(plan: Plan) -> Plan:
    """The last stage of plan fetches the selected positions. execution/table/steps.py runs the new stages."""
    assert isinstance(plan.sink, TableSink)
    table = plan.sink.table
    *stages, fetch_stage = plan.stages
    (fetch,) = fetch_stage.inputs
    assert isinstance(fetch, FetchInput) and table.table_source_index is not None
    exchanges = list(plan.exchanges)
    selection = exchanges[fetch.exchange_index]

    def add_step(step: TableStep, description: str, inputs: list[StageInput], *column_names: str) -> int:
        columns = tuple(Column(name, "UBIGINT") for name in column_names)
        exchanges.append(replace(selection, columns=columns, routing_key=f"CAST({column_names[0]} >> 32 AS UINTEGER)"))
        stages.append(
            Stage(description, tuple(inputs), "", ExchangeOutput(len(exchanges) - 1), strategy=TableStepCall(step))
        )
        return len(exchanges) - 1

    source_input = ScanInput("source", fetch.source_index, ())
    files = add_step("identify_files", "identify the source files", [source_input], "file_id", "first_position")
    exchanges[files] = replace(
        exchanges[files],
        kind="single",
        routing_key="CAST(0 AS UINTEGER)",
        estimated_bytes=16 * plan.sources[fetch.source_index].file_count,
    )
    inputs: list[StageInput] = [
        ScanInput("table", table.table_source_index, (LOCATED_COLUMN,)),
        ExchangeInput("files", files, is_broadcast=True),
    ]
    stored = add_step("locate_rows", "locate the table's rows in the source", inputs, "position", "table_position")
    inputs = [
        replace(fetch, relation="selected", column_names=()),
        FetchInput("stored", fetch.source_index, (), stored, "position"),
    ]
    added = add_step("find_added", "find the added rows", inputs, fetch.position_column)
    deleted = add_step("find_deleted", "find the deleted rows", inputs, "table_position")
    deleted_input = FetchInput("deleted", table.table_source_index, (REWRITTEN_COLUMN,), deleted, "table_position")
    stages += [
        Stage(
            "write deletion vectors, rewrite files",
            (deleted_input,),
            "",
            SinkOutput(),
            strategy=TableStepCall("update_files"),
        ),
        replace(fetch_stage, inputs=(replace(fetch, exchange_index=added, is_sparse=True),)),
    ]
    sink = replace(plan.sink, table=replace(table, selection_exchange_index=fetch.exchange_index))
    return replace(plan, stages=tuple(stages), exchanges=tuple(exchanges), sink=sink)
