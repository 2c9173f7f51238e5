"""Compares the estimate of a job's remaining time with the time that the job then takes, on a running cluster."""

import argparse
import re
import tempfile
import time
from pathlib import Path

import partita
from partita.model.status import FINAL_JOB_STATES, JobStatus

_TIME_SHARES = (0.1, 0.15, 0.25, 0.4, 0.6, 0.75, 0.9)


def format_ratios(statuses: list[JobStatus]) -> str:
    """Estimated over actual remaining time, at each of _TIME_SHARES."""
    total_seconds, cells = statuses[-1].wall_seconds, []
    for share in _TIME_SHARES:
        status = next(status for status in statuses if status.wall_seconds >= share * total_seconds)
        estimate = status.remaining_seconds
        cells.append("none" if estimate is None else f"{estimate / (total_seconds - status.wall_seconds):4.2f}")
    return f"{total_seconds:5.1f} s  {' '.join(cells)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("storage", help="of a running cluster without retained runs")
    parser.add_argument("data", help="the directory of the generated crawl")
    parser.add_argument("scripts", nargs="+", type=Path)
    parser.add_argument("--compression-level", type=int, default=1)
    arguments = parser.parse_args()
    with partita.connect(arguments.storage) as session:
        for path in arguments.scripts:
            script = re.sub(r"(?<=COMPRESSION_LEVEL )\d+", str(arguments.compression_level), path.read_text())
            with tempfile.TemporaryDirectory(dir=Path(arguments.storage).parent) as directory:
                job = session.submit(
                    script.replace("{data}", arguments.data).replace("{output}", f"{directory}/output")
                )
                statuses = [job.get_status()]
                while statuses[-1].state not in FINAL_JOB_STATES:
                    time.sleep(0.05)
                    statuses.append(job.get_status())
            print(f"{path.stem:<16} {statuses[-1].state} {format_ratios(statuses)}", flush=True)


if __name__ == "__main__":
    main()
