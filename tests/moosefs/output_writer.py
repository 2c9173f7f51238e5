"""Writes one output file in a process of its own, which can be a MooseFS client. Prints the path once it is verified.

Usage: python -m tests.moosefs.output_writer DIRECTORY [SIZE_BYTES]. Without a size, it writes until its input ends.
"""

import io
import random
import select
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from partita.execution.sink.sink import create_output_file
from partita.model.plan import ALL_KEYS
from tests.support.tasks import create_context


def write_content(file):
    tail = io.BytesIO()
    pq.write_table(pa.table({"n": [1]}), tail)
    generator = random.Random(0)
    if len(sys.argv) > 2:
        file.write(generator.randbytes(int(sys.argv[2]) - tail.tell()))
    else:
        data = generator.randbytes(4 << 20)
        while not select.select([sys.stdin], [], [], 0.03)[0]:  # A pause of 0.1 s would end the write session.
            file.write(data)
            if file.size_bytes == 4 * len(data):
                print("writing", flush=True)
    file.write(tail.getvalue())


if __name__ == "__main__":
    context = create_context(Path(sys.argv[1]))
    print(context.job_directory / create_output_file(write_content, ALL_KEYS, "", context).path, end="")
