"""lab-watch.md: "An approval is for the very bytes that were held. You are asked again if the file changes, or if the lab withdraws something before the file
is sent." CLI-14: an approval "ends with the next withdrawal". REM-10: "`lab watch` never deposits a withdrawn run again unless the curator approves it."

A watched run has got its labels. A better table comes, the run is held, and the curator approves it. Before the lab has a third of the upload, the curator
withdraws the run, and gets a confirmation. Its spectra must stay out of all answers. Nothing fails. At a second lab nothing is withdrawn, and the approved
table must be saved. With `control` the withdrawal comes just before the approval."""
import sys
import time

from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.relays import NarrowInlet
from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import held, hits_of, listed
from checks.harness.verdict import need, until, within
from checks.probes.kits.unidentified_runs import curate, write_run, write_table

CONTROL = "control" in sys.argv
with staged("--labs", 2) as mesh:
    live = lambda lab: [(row["deposit"], row["spectra"], row["unidentified"]) for row in listed(mesh, lab) if not row["retired"]]

    def hold_a_better_table(lab: int, scans: range):
        (folder := mesh.folder / f"runs-{lab}").mkdir()
        once = lambda: curate(mesh, "lab", "watch", folder, "--once", "--settle", 0, "--keep-unidentified", lab=lab).returncode == 0
        write_run(folder / "patient7.mgf", scans)
        need("the run is deposited", once())
        write_table(folder / "patient7.tsv", scans[:10])
        need("it gets its labels", once() and live(lab) == [(2, len(scans), len(scans) - 10)])
        write_table(folder / "patient7.tsv", scans[:15])
        about, log = mesh.layout["labs"][lab], mesh.folder / f"watch-{lab}.log"
        line = NarrowInlet(about["deposit_url"].removeprefix("http://"), "127.0.0.1:0", 50_000)
        with open(log, "w") as out:
            mesh.spawn(
                [BINARY, "lab", "watch", folder, "--settle", 0, "--keep-unidentified", "--url", f"http://{line.address}", "--token", about["token"]],
                stdout=out,
                stderr=out,
            )
        until("the run is held", lambda: held(folder), 90)
        return lambda: need("it is approved", run("lab", "approve", folder, "patient7.mgf").returncode == 0), line, log

    hold_a_better_table(1, range(2001, 2021))[0]()
    if not within(60, lambda: (3, 20, 5) in live(1)):
        sys.exit("an approved table was not saved")

    approve, line, log = hold_a_better_table(0, range(1, 1501))
    withdraw = lambda: need("the withdrawal is confirmed", curate(mesh, "withdraw", 2, "--yes").returncode == 0)
    before, size = line.carried, (mesh.folder / "runs-0/patient7.mgf").stat().st_size
    if CONTROL:
        withdraw()
    said = len(log.read_text())
    approve()
    if not CONTROL:
        until("the upload has begun", lambda: line.carried > before + 30_000, 60)
        withdraw()
        need("the lab lacks most of the file", line.carried < before + size / 3 and len(listed(mesh)) == 2)
    within(90, lambda: any(f"patient7.mgf{it}" in log.read_text()[said:] for it in (": saved", " is held", " is left")))
    time.sleep(11)
    print("the watcher:\n" + log.read_text().replace(f"{mesh.folder}/", ""))
    print("live deposits:", left := live(0), "\nhits of the withdrawn run:", hits := hits_of(mesh, peptide_number(7)))
sys.exit(bool(hits or left))
