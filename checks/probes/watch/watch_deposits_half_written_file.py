"""searching.md: "A file is deposited once it has not changed for --settle". `lab watch` decides that once for the whole folder, and does not
look again before it sends a file. A file that is being written anew while an earlier upload waits for the lab is deposited half-written."""
import sys, tempfile, time
from pathlib import Path

from checks.harness.nodes import paused
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import answering, listed, start_watch
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (folder := Path(scratch, "runs")).mkdir()
    log = Path(scratch, "log")
    start_watch(mesh, folder, log, "--settle", 3)
    until("watch has started", lambda: "Watching" in log.read_text())
    with paused(*mesh.nodes("lab")):  # a large a.mgf, or a backlog, holds `watch` up just as well
        Path(folder, "a.mgf").write_text(library([1]))
        Path(folder, "b.mgf").write_text(library(range(100, 150)))
        time.sleep(7)
        export = Path(folder, "b.mgf").open("w")  # it is exported again, and never rests for more than 0.1 s
        export.write(library([200]))
        export.flush()
    for number in range(201, 260):
        export.write(library([number]))
        export.flush()
        time.sleep(0.1)
    export.close()
    sizes = lambda: [row["spectra"] for row in listed(mesh) if row["name"] == "b.mgf"]
    need("the finished file is deposited", answering(60, lambda: 60 in sizes(), folder / "b.mgf"))
    need("the other file is deposited unasked", any(row["name"] == "a.mgf" for row in listed(mesh)))
    print(log.read_text().replace(scratch, ""))
    print("b.mgf had 50 spectra, and then 60. Its deposits have", found := sizes())
sys.exit(bool(set(found) - {50, 60}))
