"""sizing.md: a lab needs "230 bytes of memory for each spectrum, and 1 GB more", and refuses "a deposit that would not fit its memory". deposits.md: "A
large file needs no extra memory". limits.md: no single client can stop a lab for the others.

A lab with one spectrum has 1 GiB, and is killed beyond that, as in a container. The readers take memory that nothing bounds or counts: `sheet`: a table of
fragments whose lines end in 8 MiB of tabs (16 KB in gzip, and within the limit on lines) takes 470 MB or more. One curator sends a few, two at a time.
`database`: SQLite parses every view of a blib's schema, at 34 MB for each MB of text. One upload of 126 KB has 60 MB of them. With `control` the header has
no such tabs, and the blib no views. The node's limit is shown to it as RLIMIT_RSS."""
import gzip
import resource
import sqlite3
import struct
import sys
import threading
import time

from checks.harness.client import call
from checks.harness.processes import memory_mb
from checks.harness.scene import end_node, staged, start
from checks.harness.spectra import entry
from checks.harness.users import await_complete
from checks.harness.verdict import until, within

CONTROL, LIMIT_MB = "control" in sys.argv, 1024


def sheet(folder):
    head = "PrecursorMz\tProductMz\tLibraryIntensity\tModifiedPeptide\tPrecursorCharge" + ("" if CONTROL else "\t" * ((8 << 20) - 200))
    row = lambda nth: f"582.319\t300.2\t{nth + 1}\tLVNELTEFAK\t2" + ("" if CONTROL else "\t" * ((8 << 20) - 200))
    return [f"{head}\n{row(nth)}\n".encode() for nth in range(6)]


def database(folder):
    with sqlite3.connect(folder / "views.blib") as file:
        file.executescript("""CREATE TABLE RefSpectra (id, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks);
                              CREATE TABLE RefSpectraPeaks (RefSpectraID, peakMZ, peakIntensity);
            INSERT INTO RefSpectra VALUES (1, 'LVNELTEFAK', 'LVNELTEFAK', 582.319, 2, 2); PRAGMA writable_schema = ON""")
        file.execute("INSERT INTO RefSpectraPeaks VALUES (1, ?, ?)", (struct.pack("<2d", 200.1, 300.2), struct.pack("<2f", 1, 2)))
        for nth in range(0 if CONTROL else 60):
            file.execute("INSERT INTO sqlite_master VALUES ('view', ?1, ?1, 0, ?2)", (f"v{nth}", f"CREATE VIEW v{nth} AS SELECT 1 IN ({'1,' * 500_000}1)"))
    file.close()
    return [(folder / "views.blib").read_bytes()]


def play(make):
    with staged("--labs", 1) as mesh:
        node, lab, statuses, peak = mesh.nodes("lab")[0], mesh.layout["labs"][0], [], 0
        end_node(node)
        process = start(mesh, node, before=lambda: resource.setrlimit(resource.RLIMIT_RSS, (LIMIT_MB << 20,) * 2))
        await_complete(mesh)
        until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        files = [gzip.compress(file) for file in make(mesh.folder)]
        send = lambda share: statuses.extend(call(lab["deposit_url"] + "/v1/deposits", lab["token"], file, timeout=60)[0] for file in share)
        uploads = [threading.Thread(target=send, args=[files[nth::2]]) for nth in range(2)]
        for upload in uploads:
            upload.start()
        while any(upload.is_alive() for upload in uploads):
            if (peak := max(peak, memory_mb(process.pid, "RssAnon"))) > LIMIT_MB:
                process.kill()
            time.sleep(0.005)
        is_searched = process.poll() is None and within(10, lambda: mesh.ask("PEPTIDEWWK")[0])
        print(
            f"{make.__name__}: uploads of {len(files[0]) >> 10} KB got {statuses}; the node took {peak} MB, and {'is searched' if is_searched else 'is dead'}"
        )
        return not is_searched


sys.exit(any([play(sheet), play(database)]))
