"""Writes one output file in a process of its own, which can be a MooseFS client. Prints the path once it is verified.

Usage: python -m tests.moosefs.output_writer DIRECTORY [SIZE_BYTES]. Without a size, it writes until its input ends.
"""

import random
import select
import sys
import uuid
from pathlib import Path

from partita.execution.file_writer import DurableFileWriter
from tests.support.tasks import create_context


def write_content(file):
    generator = random.Random(0)
    if len(sys.argv) > 2:
        file.write(generator.randbytes(int(sys.argv[2])))
    else:
        data = generator.randbytes(4 << 20)
        while not select.select([sys.stdin], [], [], 0.03)[0]:  # A pause of 0.1 s would end the write session.
            file.write(data)
            if file.size_bytes == 4 * len(data):
                print("writing", flush=True)


if __name__ == "__main__":
    path = create_context(Path(sys.argv[1])).job_directory / uuid.uuid4().hex
    with DurableFileWriter(path) as output_file:
        write_content(output_file)
        output_file.finish()
    print(path, end="")
