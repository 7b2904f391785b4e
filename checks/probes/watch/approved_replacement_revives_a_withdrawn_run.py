"""withdrawal.md: after a 200 "its hits stop within 10 s", and "a replacement that has no number yet is called off". lab-watch.md: "You are asked again ... if
the lab withdraws something before the file is sent." REM-10: "`lab watch` never deposits a withdrawn run again unless the curator approves it."

A run was deposited with its matches alone. `lab watch --keep-unidentified` holds it, and the curator approves its replacement by the whole run, as
unidentified.md advises. While that is on its way, the line breaks for a moment, and the curator withdraws the run and gets a confirmation. Its spectra
must stay out of all answers. At a second lab nothing is withdrawn, and the run must be replaced. With `control` the line does not break."""
import sys
import time

from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.relays import NarrowInlet
from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import held, hits_of, listed
from checks.harness.verdict import need, until, within
from checks.probes.kits.unidentified_runs import curate, seen, write_run, write_table

with staged("--labs", 2) as mesh:
    live = lambda lab: [(row["name"], row["spectra"]) for row in listed(mesh, lab) if not row["retired"]]

    def approve_the_whole_run(lab: int, scans: range):
        (folder := mesh.folder / f"runs-{lab}").mkdir()
        write_run(folder / "patient7.mgf", scans), write_table(folder / "patient7.tsv", scans[:len(scans) // 10])
        need("the matches are deposited", curate(mesh, "lab", "watch", folder, "--once", "--settle", 0, lab=lab).returncode == 0)
        about, log = mesh.layout["labs"][lab], mesh.folder / f"watch-{lab}.log"
        line = NarrowInlet(about["deposit_url"].removeprefix("http://"), "127.0.0.1:0", 50_000)
        with open(log, "w") as out:
            mesh.spawn(
                [BINARY, "lab", "watch", folder, "--settle", 0, "--keep-unidentified", "--url", f"http://{line.address}", "--token", about["token"]],
                stdout=out,
                stderr=out,
            )
        until("the run is held", lambda: held(folder), 90)
        one_upload = line.carried
        need("it is approved", run("lab", "approve", folder, "patient7.mgf").returncode == 0)
        return line, one_upload, log

    approve_the_whole_run(1, range(2001, 2021))
    if not within(60, lambda: live(1) == [("patient7.mgf", 20)]):
        sys.exit("an approved run was not replaced by the whole one")

    line, one_upload, log = approve_the_whole_run(0, range(1, 1001))
    # The watcher sends the file once for the lab's question, and once more with the answer.
    until("the answer is on its way", lambda: line.carried > 2.25 * one_upload, 90)
    if "control" not in sys.argv:
        line.shut()
    need("the withdrawal is confirmed", curate(mesh, "withdraw", 1, "--yes").returncode == 0)
    need("the lab lacks much of the file", line.carried < 2.8 * one_upload and len(listed(mesh)) == 1)
    said, line.is_shut = len(log.read_text()), False
    within(60, lambda: any(f"patient7.mgf{it}" in log.read_text()[said:] for it in (": saved", " is held", " is left")))
    time.sleep(11)
    print("the watcher, after the withdrawal:\n" + log.read_text()[said:].replace(f"{mesh.folder}/", ""))
    hits, rows, left = hits_of(mesh, peptide_number(7)), seen(mesh, 777)[0], live(0)
    print("live deposits:", left, "\nhits of the withdrawn run:", hits, "\nsightings of one of its unidentified scans:", rows)
sys.exit(bool(hits or rows or left))
