"""searching.md: "If the lab is down or a disk fails, `lab watch` keeps trying." formats.md: an unanswered run is sent again "with the same files
and flags". If a better table comes while the lab is down, the watcher turns to that, and then leaves the run for good because it was "sent
with other files", although those still lie in the folder, unchanged."""
import sys, tempfile, time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import listed, start_watch
from checks.harness.verdict import until, within
from checks.probes.kits.watch_story import WRITERS

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (folder := Path(scratch, "finished")).mkdir()
    log, lab = Path(scratch, "log"), mesh.nodes("lab")[0]
    def put(name, first, count=4):
        (folder / name).write_text(WRITERS[name.split(".")[-1]]([peptide_number(first + it) for it in range(count)]))
    saved = lambda: {row["name"] for row in listed(mesh)}
    watch = lambda: start_watch(mesh, folder, log, "--settle", 1, "--retry-for", 2)
    watcher = watch()
    until("it watches", lambda: "Watching" in log.read_text())
    mesh.kill(lab)
    put("run7.mzML", 10), put("run7.comet.tsv", 10, 3), put("control.mzML", 20), put("control.comet.tsv", 20, 3)
    until("the run is tried", lambda: "run7.mzML will be tried again" in log.read_text())
    put("run7.percolator.tsv", 10)
    time.sleep(10)
    mesh.restart(lab)
    until("control: the run with one table is deposited", lambda: "control.mzML" in saved())
    if not within(15, lambda: "run7.mzML" in saved()):
        watcher.terminate(), watcher.wait(), watch()
    found = within(10, lambda: "run7.mzML" in saved())
    print(*[line for line in log.read_text().replace(f"{folder}/", "").splitlines() if "is left" in line], sep="\n")
    print("the lab has", sorted(saved()))
sys.exit(not found)
