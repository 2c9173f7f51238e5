"""Threads may decode the first records of a process at the same time. CI also runs this with the lowest msgspec."""

import subprocess
import sys

PROGRAM = """
import threading, time
from concurrent.futures import ThreadPoolExecutor
from partita.model.record import Record
from partita.storage.records import decode_record, encode_record

is_resolving = threading.Event()

def resolve_slowly():
    is_resolving.set()
    time.sleep(0.5)
    return int

class Inner(Record, frozen=True):
    value: "resolve_slowly()"

class Outer(Record, frozen=True):
    inner: Inner

data = encode_record(Outer(Inner(7)))
with ThreadPoolExecutor() as pool:
    first = pool.submit(decode_record, "first", data, Outer)
    is_resolving.wait()
    print(decode_record("second", data, Outer), first.result())
"""


def test_record_is_decoded_while_another_thread_resolves_its_type():
    result = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True, check=False)
    assert (result.returncode, result.stdout.split()) == (0, ["Outer(inner=Inner(value=7))"] * 2), result.stderr
