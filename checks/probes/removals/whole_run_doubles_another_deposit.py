"""api.md: "With `only_new=true`, `replace`, `sources` or a `User-Agent` that begins with `spectramesh/`, [a file gets 409 if it] has a scan
of a live deposit, unless it has `beside=N`." withdrawal.md: a withdrawn deposit's "hits stop within 10 s".

One run was searched twice, and each table's matches are a deposit: the host's as 1, and the virus's as 2. The curator then adds the
unidentified spectra to deposit 1, as unidentified.md says, with `--keep-unidentified --replace`. The new deposit has every scan of deposit 2,
so the lab must ask. If it does not, sightings count each of those scans twice, and they stay after deposit 2 is withdrawn.
With `control`, the rows of the host's table are in another order, so that the lab does not know the files.
"""
import json
import sys
import time

from checks.harness.client import call
from checks.harness.curating import command
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh:
    def seen(scan):
        def complete():
            status, answer = call(
                mesh.layout["gateways"][0] + "/v1/sightings", mesh.token(0), json.dumps({"spectra": [spectrum_of(peptide_number(scan))]}).encode()
            )
            return status == 200 and answer["status"] == "complete" and answer
        return until("a complete answer", complete)["results"][0]["sightings"]

    def deposit(name, scans, *flags):
        (table := mesh.folder / name).write_text("scan\tpeptide\n" + "".join(f"{scan}\t{peptide_number(scan)}\n" for scan in scans))
        return command(mesh, "deposit", run, "--identifications", table, "--prefiltered", *flags)

    (run := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in range(1, 61)))
    need("both tables are saved", deposit("host.tsv", range(1, 31)) and deposit("virus.tsv", range(31, 41)))
    host = range(30, 0, -1) if "control" in sys.argv else range(1, 31)
    is_saved = deposit("host.tsv", host, "--keep-unidentified", "--replace=1")
    time.sleep(2)
    print("scan 35, which the run has once:", rows := seen(35))
    is_doubled = [row["spectra"] for row in rows] != [1]
    if is_saved:
        need("the virus's deposit is withdrawn", command(mesh, "withdraw", 2, "--yes"))
        time.sleep(11)
        print("after the withdrawal of deposit 2:", seen(35))
    else:
        need("it is saved with the answer", deposit("host.tsv", host, "--keep-unidentified", "--replace=1", "--beside", 2))
        until("its unidentified spectra are seen", lambda: seen(55))
sys.exit(is_doubled)
