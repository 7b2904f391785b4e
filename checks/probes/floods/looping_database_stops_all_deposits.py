"""limits.md: "No single client can stop a gateway, a lab or the registrar for the others". deposits.md: a file that "is faulty ... or expands more than
500-fold" gets 400.

In a blib of 40 KB, the inner pages of one b-tree all point to the same child, so SQLite walks 10^12 rows before the first entry is read. Nothing bounds
that or ends it when the client has gone. `schema`: two such uploads hold both parsers, so no other curator can deposit, and `lab log` hangs, until the
node is restarted. `table`: CREATE INDEX sorts those rows into a temporary file at 50 MB/s, until the disk is full. The probe stops the node at 300 MB.
With `control` the same pages form a sound tree."""
import os
import re
import sqlite3
import struct
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from checks.harness.client import call
from checks.harness.launcher import run
from checks.harness.nodes import health, setting, until_healthy
from checks.harness.scene import reconfigure, staged, stop
from checks.harness.spectra import entry
from checks.harness.verdict import until

CONTROL, PAGE = "control" in sys.argv, 4096


def inner_page(child, start=0):
    page, end = bytearray(PAGE), PAGE
    for cell in range(100):
        end -= 5
        page[end:end + 5], page[start + 12 + 2 * cell:start + 14 + 2 * cell] = struct.pack(">IB", child, cell + 1), struct.pack(">H", end)
    page[start:start + 12] = struct.pack(">BHHHBI", 5, 0, 100, end, 0, child)
    return page


def blib(path, tree, height):
    with sqlite3.connect(path) as database:
        database.executescript(f"""PRAGMA page_size = {PAGE}; CREATE TABLE RefSpectra (id, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks);
            CREATE TABLE RefSpectraPeaks (RefSpectraID, peakMZ, peakIntensity); CREATE TABLE Modifications (RefSpectraID, position, mass);
            INSERT INTO RefSpectra VALUES (1, 'LVNELTEFAK', 'LVNELTEFAK', 582.319, 2, 2); INSERT INTO Modifications VALUES (7, 1, 1.0);""")
        database.execute("INSERT INTO RefSpectraPeaks VALUES (1, ?, ?)", (struct.pack("<2d", 200.1, 300.2), struct.pack("<2f", 1, height)))
        database.execute("PRAGMA writable_schema = ON")
        database.execute("UPDATE sqlite_master SET sql = replace(sql, 'TABLE', 'TABLE IF NOT EXISTS')")
        root = 1 if tree == "schema" else database.execute("SELECT rootpage FROM sqlite_master WHERE name = 'Modifications'").fetchone()[0]
    database.close()
    file, start = bytearray(path.read_bytes()), 100 if root == 1 else 0
    if not CONTROL:
        leaf = file[(root - 1) * PAGE:root * PAGE]
        leaf[:200] = leaf[start:start + 200]
        file += leaf
        for _ in range(5):
            file += inner_page(len(file) // PAGE)
        file[(root - 1) * PAGE + start:root * PAGE] = inner_page(len(file) // PAGE, start)[start:]
        file[28:32] = struct.pack(">I", len(file) // PAGE)
    return bytes(file)


def largest_open_file_mb(pid):
    sizes = [0]
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            sizes.append(os.stat(link).st_size >> 20)
    return max(sizes)


def play(tree):
    with staged("--labs", 1) as mesh:
        node, lab = mesh.nodes("lab")[0], mesh.layout["labs"][0]
        other, its_hash = re.findall(r"^  (\S+)$", run("token").stdout, re.M)
        reconfigure(mesh, node, curator_token_hashes=[*setting(node, "curator_token_hashes"), its_hash])
        until_healthy(node)
        url = lab["deposit_url"] + "/v1/deposits?name=a"
        until("the second curator can deposit", lambda: call(url, other, entry("PEPTIDEWWK"))[0] in (200, 201))
        statuses, files = [], [blib(mesh.folder / f"{nth}.blib", tree, nth + 2) for nth in range(2)]
        uploads = [threading.Thread(target=lambda file=file: statuses.append(call(url, lab["token"], file, timeout=20)[0])) for file in files]
        for upload in uploads:
            upload.start()
        try:
            while any(upload.is_alive() for upload in uploads):
                if (size := largest_open_file_mb(node["pid"])) > 300:
                    return f"an upload of {len(files[0]) >> 10} KB has made a temporary file of {size} MB, which goes on growing"
                time.sleep(0.05)
            began, status = time.monotonic(), call(url, other, entry("LVNELTEFAK"), timeout=40)[0]
            took, log = time.monotonic() - began, call(lab["deposit_url"] + "/v1/searches", other, timeout=10)[0]
            story = f"the uploads got {statuses}; then another curator's deposit got {status} after {took:.0f} s, " \
                f"GET /v1/searches {log}, and /healthz {health(node)[0]} (0 is no reply)"
            print(story)
            return story if status not in (200, 201) or 0 in statuses else None
        finally:
            stop(mesh, node)


faults = {tree: play(tree) for tree in ("schema", "table")}
print(faults)
sys.exit(any(faults.values()))
