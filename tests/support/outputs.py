"""Gives the output of an inline job the manifest that a cluster would have written."""

from pathlib import Path

from partita.model.job import FORMAT_VERSION, ManifestFile, OutputManifest
from partita.model.settings import JobSettings
from partita.storage.layout import OUTPUT_MANIFEST_NAME
from partita.storage.output_manifest import encode_output_manifest
from tests.support.inline import run_script


def write_output_with_manifest(query: str, directory: Path, settings: JobSettings, options: str = "") -> None:
    text = f"COPY ({query}) TO '{{output}}' (FORMAT parquet, {options})"
    job = run_script(text, settings, {"output": str(directory)})
    paths = sorted(directory.rglob("*.parquet"), key=lambda path: path.name)
    files = tuple(
        ManifestFile(
            str(path.relative_to(directory)),
            file.size_bytes,
            file.checksum,
            file.footer_hash,
            file.row_count,
            file.key_range,
        )
        for path, file in zip(paths, job.output_files, strict=True)
    )
    manifest = OutputManifest(
        format_version=FORMAT_VERSION,
        job_id="inline",
        commit_id="inline",
        created_at=0,
        partita_version="",
        engine_version=job.plan.engine_version,
        script=text,
        columns=job.plan.sink.columns,
        partition_by=job.plan.sink.options.partition_by,
        bucketing=job.plan.sink.bucketing,
        is_ordered=job.plan.sink.is_ordered,
        row_count=sum(file.row_count for file in files),
        row_ledger=(),
        files=files,
        inputs=(),
    )
    (directory / OUTPUT_MANIFEST_NAME).write_bytes(encode_output_manifest(manifest))
