"""Which tables Partita can read and write, and the protocol and metaData actions of a new version."""

import json
import time
import uuid
from collections.abc import Iterable, Sequence

from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.storage.delta.schema import parse_type
from partita.storage.delta.snapshot import Json, TableSnapshot

_WRITABLE_FEATURES = {"deletionVectors", "timestampNtz", "vacuumProtocolCheck", "domainMetadata", "variantType"}
_READABLE_FEATURES = _WRITABLE_FEATURES | {"v2Checkpoint", "typeWidening"}
_LEGACY_FEATURES = {
    "appendOnly": (2, '"delta.appendonly": "true"'),
    "invariants": (2, '"delta.invariants"'),
    "checkConstraints": (3, '"delta.constraints.'),
    "changeDataFeed": (4, '"delta.enablechangedatafeed": "true"'),
    "generatedColumns": (4, '"delta.generationexpression"'),
    "columnMapping": (5, '"delta.columnmapping.physicalname"'),
    "identityColumns": (6, '"delta.identity.'),
}
"""The writer version that implies each, and the text in the metadata without which it demands nothing."""
_NOT_NULL_MARKERS = ('"nullable":false', 'ontainsNull":false')


def check_readable(snapshot: TableSnapshot) -> None:
    features = set(snapshot.protocol["readerFeatures"]) - {"columnMapping"}
    features |= _find_used_legacy_features(snapshot) & {"columnMapping"}
    _refuse_features("Reading", snapshot, features - _READABLE_FEATURES)


def check_writable(snapshot: TableSnapshot, is_append: bool) -> None:
    features = set(snapshot.protocol["writerFeatures"]) - _LEGACY_FEATURES.keys()
    features |= _find_used_legacy_features(snapshot) - ({"appendOnly"} if is_append else set())
    _refuse_features("Changing", snapshot, features - _WRITABLE_FEATURES)


def check_appendable(snapshot: TableSnapshot, fields: Sequence[Json], partition_by: Sequence[str]) -> None:
    """Readers match columns by name, so their order may differ."""
    if any(marker in snapshot.metadata["schemaString"] for marker in _NOT_NULL_MARKERS):
        _refuse_features("Appending to", snapshot, ["invariants (NOT NULL)"])
    table_types, query_types = ({f["name"]: parse_type(f["type"]) for f in each} for each in (snapshot.fields, fields))
    for name in table_types | query_types:
        if table_types.get(name) != query_types.get(name):
            raise PlanningError(
                f"cannot append to {snapshot.path}: the column {name} is {table_types.get(name, 'absent')} in the "
                f"table and {query_types.get(name, 'absent')} in the query"
            )
    if list(partition_by) != (expected := snapshot.metadata["partitionColumns"]):
        remedy = f"use PARTITION_BY ({', '.join(expected)})" if expected else "remove PARTITION_BY"
        raise PlanningError(f"cannot append to {snapshot.path}, which is partitioned differently: {remedy}")


def format_definition_actions(snapshot: TableSnapshot | None, fields: list[Json], partition_by: Sequence[str]) -> str:
    """Return the log lines that give the table this schema and deletion vectors, where it lacks them."""
    schema_string = json.dumps({"type": "struct", "fields": fields}, separators=(",", ":"), ensure_ascii=False)
    features = {"deletionVectors", *(["timestampNtz"] if '"timestamp_ntz"' in schema_string else [])}
    writer_features = set(features)
    metadata: Json = {
        "id": str(uuid.uuid4()),
        "format": {"provider": "parquet", "options": {}},
        "configuration": {},
        "createdTime": time.time_ns() // 10**6,
    }
    if snapshot is not None:
        metadata, writer_version = snapshot.metadata, snapshot.protocol["minWriterVersion"]
        writer_features |= {name for name, (version, _) in _LEGACY_FEATURES.items() if version <= writer_version < 7}
        writer_features.update(snapshot.protocol["writerFeatures"])
        features |= {*snapshot.protocol["readerFeatures"], *(writer_features & {"columnMapping"})}
    actions = {
        "protocol": {
            "minReaderVersion": 3,
            "minWriterVersion": 7,
            "readerFeatures": sorted(features),
            "writerFeatures": sorted(writer_features),
        },
        "metaData": {
            **metadata,
            "schemaString": schema_string,
            "partitionColumns": list(partition_by),
            "configuration": metadata["configuration"] | {"delta.enableDeletionVectors": "true"},
        },
    }
    current_actions = (snapshot.protocol, snapshot.metadata) if snapshot else ()
    return "".join(
        json.dumps({name: action}) + "\n" for name, action in actions.items() if action not in current_actions
    )


def _find_used_legacy_features(snapshot: TableSnapshot) -> set[str]:
    text = (json.dumps(snapshot.metadata["configuration"]) + snapshot.metadata["schemaString"]).lower()
    return {name for name, (_, marker) in _LEGACY_FEATURES.items() if marker in text}


def _refuse_features(activity: str, snapshot: TableSnapshot, features: Iterable[str]) -> None:
    if names := ", ".join(sorted(features)):
        raise UnsupportedQueryError(
            f"{activity} the Delta table {snapshot.path}", f"it uses the feature {names}", "use a table without it"
        )
