"""K30. promises.md: "A fault may make an answer slower or partial, but never wrong."

One bit flips in the memory of a lab, in the weight of the highest peak of its one spectrum. The next complete answer must have the score of the last.
With `control` the same byte is written back unchanged. The places follow crates/index/src/row.rs."""
import re
import struct
import sys
from contextlib import suppress
from pathlib import Path

from checks.harness.nodes import all_well
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import PEAKS, entry, query_of
from checks.harness.verdict import need, until

CELLS = struct.pack("<4H", *((round(mz * 1000) >> 4) - (150_000 >> 4) for mz in PEAKS["mz"]))
LAST_WEIGHT, BIT = 103, 0 if "control" in sys.argv else 0x80


def flip_in_each_row(pid):
    rows = 0
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for span in re.findall(r"(?m)^(\w+)-(\w+) rw", Path(f"/proc/{pid}/maps").read_text()):
            first, end = (int(address, 16) for address in span)
            with suppress(OSError):
                memory.seek(first)
                data = memory.read(end - first) if end - first <= 256 << 20 else b""
                # Rows are aligned to cache lines, which passing copies of one need not be.
                for row in (found.start() for found in re.finditer(re.escape(CELLS), data) if found.start() % 64 == 0):
                    memory.seek(first + row + LAST_WEIGHT)
                    rows += memory.write(bytes([data[row + LAST_WEIGHT] ^ BIT]))
    return rows


with staged("--labs", 1) as mesh:
    def scores():
        status, answer = mesh.search([query_of("AEFVEVTK")], deadline_ms=5000)
        return {"scores": [hit["score"] for hit in answer["results"][0]["hits"]]} if status == 200 and answer["status"] == "complete" else None

    # Only its parent may write to a process's memory without root.
    stop(mesh, lab := mesh.nodes("lab")[0])
    start(mesh, lab)
    all_well([lab])
    until("a receipt", lambda: mesh.deposit(0, entry("AEFVEVTK")) == 201)
    before = until("the deposit is searched", lambda: (found := scores()) and found["scores"] and found)
    need("its row is found in memory", flip_in_each_row(lab["pid"]))
    print("before:", before, "after:", after := until("a complete answer", scores))
sys.exit(after != before)
