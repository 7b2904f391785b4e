"""replacing.md: if "another replacement of that deposit came first", "only the first is saved. To have yours instead, send it again with the first one's
number." api.md: "With the header as `TAG/DEPOSITS`, `replace` takes no later deposit unless it names that one's number, and gets 409. So a copy of the upload
that arrives late withdraws no later deposit." REP-2: a replacement that got a receipt is never lost.

A run is deposited without labels. Its first table is on its way over a slow line, from `deposit --replace` at one lab and from `lab watch` at another.
Meanwhile the curator gives the run a corrected table from another machine, and gets a receipt. That deposit must stay. Nothing fails.
With `control` there is no corrected table, and the first must be saved."""
import sys

from checks.harness.machine import BINARY
from checks.harness.relays import NarrowInlet
from checks.harness.scene import staged
from checks.harness.users import listed
from checks.harness.verdict import need, until
from checks.probes.kits.unidentified_runs import curate, printed, write_run, write_table

CONTROL, KEEP, faults = "control" in sys.argv, "--keep-unidentified", []
with staged("--labs", 2) as mesh:
    for lab, sender in enumerate(("deposit", "lab watch")):
        (folder := mesh.folder / f"runs-{lab}").mkdir()
        run, watch = write_run(folder / "run7.mgf", range(1, 1001)), ("lab", "watch", folder, "--once", "--settle", 0, KEEP)
        need("the run is saved", curate(mesh, *(watch if lab else ("deposit", run, KEEP)), lab=lab).returncode == 0)
        first, corrected = write_table(folder / "run7.tsv", range(1, 11)), write_table(mesh.folder / "corrected.tsv", range(1, 201))
        about, log = mesh.layout["labs"][lab], mesh.folder / f"slow-{lab}.log"
        line = NarrowInlet(about["deposit_url"].removeprefix("http://"), "127.0.0.1:0", 40_000)
        words = watch if lab else ("deposit", run, "--identifications", first, KEEP, "--replace")
        with open(log, "w") as out:
            slow = mesh.spawn([BINARY, *words, "--url", f"http://{line.address}", "--token", about["token"]], stdout=out, stderr=out)
        until("the upload has begun", lambda line=line: line.carried > 30_000)
        if not CONTROL:
            receipt = printed(mesh, "deposit", run, "--identifications", corrected, KEEP, "--replace", lab=lab)
            need("the corrected table came first", receipt["deposit"] == 2 and slow.poll() is None)
        print(f"the slow {sender} exits with {slow.wait(120)}:\n{log.read_text()}".replace(f"{mesh.folder}/", ""))
        live = [(row["deposit"], row["spectra"] - row["unidentified"]) for row in listed(mesh, lab) if not row["retired"]]
        if live != [(2, 10 if CONTROL else 200)]:
            faults.append(f"{sender}: the live deposits and their labels are {live}")
print("\n".join(faults) or "holds")
sys.exit(bool(faults))
