"""The table scenarios in S3. The readers see a local mirror of each table, which every read first brings up to date."""

import functools
import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import timedelta
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from tools.chaos.history import Observation
from tools.chaos.scenario import retry_on_storage_error
from tools.chaos.table_reader import observe_table
from tools.chaos.table_scenario import TableScenario

OBJECT_SCENARIO_NAMES = ("object_refresh", "object_append", "object_input")
BUCKET = "bucket"
_POLL_DELAY_SECONDS = 0.3


@contextmanager
def _connect_to_bucket() -> Iterator[Any]:
    """Raises OSError for each error of the server."""
    from obstore.exceptions import BaseError

    try:
        yield _create_store()
    except BaseError as error:
        raise OSError(str(error)) from error


@functools.cache
def _create_store() -> Any:
    from obstore.store import S3Store

    return S3Store(
        BUCKET,
        endpoint=os.environ["AWS_ENDPOINT_URL"],
        client_options={"allow_http": True, "timeout": timedelta(seconds=10)},
        retry_config={"max_retries": 0},
    )


class ObjectScenario(TableScenario):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._output_path = self._script_directory / self._name / "output"
        self._output_location = f"s3://{BUCKET}/{self._name}/output"
        self._mirror_lock = threading.RLock()
        self._mirrored_tags: dict[str, str] = {}
        self._uploaded_paths: dict[str, Path] = {}
        self._observe_output: Callable[[Path], Observation] = self._observe_mirror

    def _run_object_refresh(self) -> None:
        self._run_refresh()

    def _run_object_append(self) -> None:
        self._run_append()

    def _run_object_input(self) -> None:
        data_directory = retry_on_storage_error(self._create_input)
        retry_on_storage_error(lambda: self._link_pages({path.name: path for path in self._list_page_paths()}))
        for query_name in ("clean", self._random.choice(self._options.query_names)):
            self._run_child(f"{query_name}{self._random.randrange(1000)}", query_name, data_directory=data_directory)

    def _create_input(self) -> str:
        with _connect_to_bucket() as store:
            for path in (self._options.data_directory / "blocklist").iterdir():
                store.put(f"{self._name}/input/blocklist/{path.name}", path.read_bytes())
        return f"s3://{BUCKET}/{self._name}/input"

    def _link_pages(self, sources: dict[str, Path]) -> None:
        with _connect_to_bucket() as store:
            for name in self._uploaded_paths.keys() - sources.keys():
                store.delete(f"{self._name}/input/pages/{name}")
                del self._uploaded_paths[name]
            for name, path in sources.items() - self._uploaded_paths.items():
                store.put(f"{self._name}/input/pages/{name}", path.read_bytes())
                self._uploaded_paths[name] = path

    def _record_content(self) -> None:
        with self._mirror_lock:
            retry_on_storage_error(self._update_mirror)
            super()._record_content()

    def _observe_mirror(self, mirror_path: Path) -> Observation:
        time.sleep(_POLL_DELAY_SECONDS)
        with self._mirror_lock:
            started_at = time.time()
            try:
                self._update_mirror()
            except OSError as error:
                return Observation(str(mirror_path), "error", time.time(), started_at, message=repr(error)[:200])
            return replace(observe_table(mirror_path), last_started_at=started_at)

    def _update_mirror(self) -> None:
        """Raises OSError if the log changes meanwhile."""
        prefix = f"{self._name}/output/"
        with _connect_to_bucket() as store:

            def list_tags(directory: str) -> dict[str, str]:
                items = store.list(prefix + directory).collect()
                return {item["path"].removeprefix(prefix): item["e_tag"] for item in items}

            log_tags, tags = list_tags("_delta_log"), list_tags("")
            for name in self._mirrored_tags.keys() - tags.keys():
                (self._output_path / name).unlink()
                del self._mirrored_tags[name]
            for name, tag in tags.items() - self._mirrored_tags.items():
                (self._output_path / name).parent.mkdir(parents=True, exist_ok=True)
                (self._output_path / name).write_bytes(store.get(prefix + name).bytes())
                self._mirrored_tags[name] = tag
            if list_tags("_delta_log") != log_tags:
                raise OSError(f"the log of {prefix} changed during the poll")
