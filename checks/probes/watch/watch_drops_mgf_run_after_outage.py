"""searching.md: "A run waits for its identifications", and "If the lab is down or a disk fails, `lab watch` keeps trying."
An MGF run without peptides is sent as a library while it waits. If the lab is down just then, that upload counts as unanswered,
and the run is left for good once its table has come, also after a restart. The same run as mzML is deposited."""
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
    def put(name, first):
        (folder / name).write_text(WRITERS[name.split(".")[1]]([peptide_number(first + it) for it in range(4)]))
    saved = lambda: {row["name"] for row in listed(mesh)}
    watch = lambda: start_watch(mesh, folder, log, "--settle", 1, "--retry-for", 2)
    watcher = watch()
    put("early.mgf", 0)
    until("the first run waits", lambda: "early.mgf is left" in log.read_text())
    put("early.tsv", 0)
    until("control: without an outage an MGF run is deposited", lambda: "early.mgf" in saved())

    mesh.kill(lab)
    put("run7.mgf", 10), put("control.mzML", 20)
    time.sleep(8)
    put("run7.tsv", 10), put("control.tsv", 20)
    time.sleep(8)
    mesh.restart(lab)
    until("control: the mzML run is deposited", lambda: "control.mzML" in saved())
    if not within(15, lambda: "run7.mgf" in saved()):
        watcher.terminate(), watcher.wait(), watch()
    found = within(10, lambda: "run7.mgf" in saved())
    print(*[line for line in log.read_text().replace(f"{folder}/", "").splitlines() if "run7" in line], sep="\n")
    print("the lab has", sorted(saved()))
sys.exit(not found)
