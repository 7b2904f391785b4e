"""deposits.md: a file that "expands more than 500-fold" gets 400. limits.md: no single client can stop a lab for the others.

Only the outer gzip is held to that. Rows of a blib may all name the same row of peaks, and each is written to the log in full, so a small upload can fill a
lab's disk. Here 100 KB become 345 MB. With `control` there is one such row."""
import gzip
import random
import sqlite3
import struct
import sys

from checks.harness.client import call
from checks.harness.nodes import disk_mb
from checks.harness.scene import staged
from checks.harness.verdict import need

PEAKS, ROWS, rng = 8000, 1 if "control" in sys.argv else 4500, random.Random(1)

with staged("--labs", 1) as mesh:
    with sqlite3.connect(mesh.folder / "a.blib") as file:
        file.executescript(
            "CREATE TABLE RefSpectra (id, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks); "
            "CREATE TABLE RefSpectraPeaks (RefSpectraID, peakMZ, peakIntensity)"
        )
        file.executemany("INSERT INTO RefSpectra VALUES (1, 'LVNELTEFAK', 'LVNELTEFAK', 582.319, 2, ?)", [[PEAKS]] * ROWS)
        file.execute(
            "INSERT INTO RefSpectraPeaks VALUES (1, ?, ?)", [struct.pack(f"<{PEAKS}{kind}", *(rng.uniform(150, 1500) for _ in range(PEAKS))) for kind in "df"]
        )
    file.close()
    upload, lab = gzip.compress((mesh.folder / "a.blib").read_bytes()), mesh.layout["labs"][0]
    status = call(lab["deposit_url"] + "/v1/deposits?name=a.blib", lab["token"], upload, timeout=120)[0]
    need("the lab answers", status in (201, 400))
    kept = disk_mb(mesh.nodes("lab")[0])
    print(f"an upload of {len(upload) >> 10} KB got {status}, and the lab's disk holds {kept} MB")
    sys.exit(kept > 64 + (500 * len(upload) >> 20))
