"""withdrawal.md: "`lab watch` never does this by itself: after a withdrawal, it asks you about every file that may be a copy." A run is deposited by hand,
and a renamed copy comes into a watched folder. The curator withdraws the run while the copy is on its way over a slow line. The watcher looked for
withdrawals before it began, and the lab compares the copy only with deposits that are not withdrawn. So the copy is saved unasked, and the hits go on for
good. With `control`, the run is withdrawn just before the copy comes."""
import sys
import tempfile
import time
from pathlib import Path

from checks.harness.machine import BINARY
from checks.harness.relays import NarrowInlet
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.users import await_count, held, hits_of, listed
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (folder := Path(scratch, "finished")).mkdir()
    (original := Path(scratch, "patient7.mgf")).write_text(library(range(1000)))
    need("the run is deposited by hand", mesh.run("deposit", original, "--lab", "lab-0000").returncode == 0)
    await_count(mesh, "lab-0000", 1)
    lab = mesh.layout["labs"][0]
    line = NarrowInlet(lab["deposit_url"].removeprefix("http://"), "127.0.0.1:0", 25_000)
    with open(log := Path(scratch, "log"), "w") as out:
        mesh.spawn([BINARY, "lab", "watch", folder, "--settle", 1, "--url", f"http://{line.address}", "--token", lab["token"]], stdout=out, stderr=out)
    (folder / "another.mgf").write_text(library(range(2000, 2005)))
    until("the watcher deposits a new run unasked", lambda: "another.mgf: saved" in log.read_text())

    def withdraw():
        need("the withdrawal is confirmed", mesh.run("withdraw", 1, "--yes", "--lab", "lab-0000").returncode == 0)
        need("the copy is not saved yet", len(listed(mesh)) == 2)

    if "control" in sys.argv:
        withdraw()
    (folder / "converted.mgf").write_text(original.read_text().replace("BEGIN IONS\n", "BEGIN IONS\nTITLE=converted\n"))
    if "control" not in sys.argv:
        until("the upload has begun", lambda: line.carried > 25_000 or held(folder))
        withdraw()
    withdrawn_at = time.monotonic()
    until("the watcher has dealt with the copy", lambda: any(f"converted.mgf{it}" in log.read_text() for it in (": saved", " is held", " is left")), 90)
    print(f"{time.monotonic() - withdrawn_at:.0f} s after the withdrawal:", log.read_text())
    time.sleep(11)
    print("the hits of the withdrawn run:", hits := hits_of(mesh, peptide_number(5)))
sys.exit(bool(hits))
