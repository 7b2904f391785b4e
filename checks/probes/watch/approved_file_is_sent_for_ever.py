"""archives.md: "`--once` stops when every file has been dealt with". lab-watch.md: a file that may repeat a withdrawn deposit is held, the watcher "says so,
and waits for you", and "every file and subfolder that is not deposited is named, with the reason".

A run has two deposits, from two searches, and the second is withdrawn. `lab watch --keep-unidentified` holds the run, and the curator approves replacing the
first deposit by the whole run. That has the withdrawn scans, so `--once` must hold it again and end. With `control` there is no second deposit, and the run
must be replaced."""
import sys

from checks.harness.launcher import run
from checks.harness.scene import staged
from checks.harness.users import held, listed, start_watch
from checks.harness.verdict import need, within
from checks.probes.kits.unidentified_runs import curate, write_run, write_table

CONTROL, KEEP = "control" in sys.argv, "--keep-unidentified"
with staged("--labs", 1) as mesh:
    (folder := mesh.folder / "runs").mkdir()
    file, _ = write_run(folder / "run7.mgf", range(1, 41)), write_table(folder / "run7.tsv", range(1, 11))
    once = lambda *flags: curate(mesh, "lab", "watch", folder, "--once", "--settle", 0, *flags).returncode
    need("the matches are deposited", once() == 0)
    if not CONTROL:
        need(
            "the second search is deposited",
            curate(mesh, "deposit", file, "--identifications", write_table(mesh.folder / "virus.tsv", range(21, 25))).returncode == 0,
        )
        need("it is withdrawn", curate(mesh, "withdraw", 2, "--yes").returncode == 0)
    need("the run is held", once(KEEP) == 1 and held(folder))
    is_told = "WITHDRAWN" in run("lab", "approve", folder).stdout
    need("it is approved", run("lab", "approve", folder, "run7.mgf").returncode == 0)
    watcher = start_watch(mesh, folder, log := mesh.folder / "watch.log", "--once", "--settle", 0, KEEP)
    has_ended = within(90, lambda: watcher.poll() is not None)
    live = [row["spectra"] for row in listed(mesh) if not row["retired"]]
    print(f"ended: {has_ended}, uploads: {log.read_text().count('spectra are identified')}, held: {held(folder)}, live deposits' spectra: {live}")
    print("\n".join(log.read_text().splitlines()[-5:]).replace(f"{mesh.folder}/", ""))
    sys.exit(not has_ended or (live != [40] if CONTROL or is_told else live != [10] or not held(folder)))
