"""H12. "A number in a receipt or an answer never changes its content." "A file with other entries gets 409."

A lab goes back together with the directory, and is `damaged`, since the gateways have seen its deposit 2. The curator sends that run again, as the
guide says, but with another `--column`. It gets number 2 and ends the loss, which nobody has accepted. The control accepts it, and repeats the first command.
"""
import sys
import time

from checks.harness.curating import command
from checks.harness.nodes import paused
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, mgf, peptide_number, spectrum_of
from checks.harness.verdict import need, until, within
from checks.probes.kits.old_disks import back_up, go_back

BEST = [peptide_number(number) for number in range(1, 41)]

with staged("--labs", 1) as mesh:
    (run := mesh.folder / "run.mgf").write_text("".join(mgf(it, SCANS=scan) for scan, it in enumerate(BEST, 1)))
    (table := mesh.folder / "run.tsv").write_text("scan\tBest\tSecond\n" + "".join(f"{n}\t{it}\t{it[1] + it[0] + it[2:]}\n" for n, it in enumerate(BEST, 1)))
    nodes = mesh.nodes("lab") + mesh.nodes("directory")

    def deposit(column: str) -> bool:
        return command(mesh, "deposit", run, "--identifications", table, "--prefiltered", "--column", f"peptide={column}", "--retry-for", 5)

    def hits() -> list[tuple[int, str]] | None:
        status, answer = mesh.search([spectrum_of(BEST[0])], min_score=0.99, as_of={"lab-0000": 2})
        return [(hit["deposit"], hit["peptide"]) for hit in answer["results"][0]["hits"]] if status == 200 and answer["status"] == "complete" else None

    need("the first deposit", mesh.deposit(0, library([99]).encode()) == 201)
    with paused(*nodes):
        time.sleep(0.3)
        back_up(mesh, nodes)
    need("the run", deposit("Best"))
    before = until("it is searched", hits)
    time.sleep(3)
    stop(mesh, *nodes)
    go_back(mesh, nodes)
    for node in nodes:
        start(mesh, node)
    until("the lab is damaged", lambda: mesh.ask("AEFVEVTK")[1]["missing"] == {"lab-0000": "damaged"})
    need("the loss is accepted", "control" not in sys.argv or command(mesh, "lab", "settle", "--accept-loss"))
    deposit("Best" if "control" in sys.argv else "Second")
    print("as of 2 deposits, a complete answer had", before, "and now has", after := within(10, hits))
    need("the same reading mends the lab", after or "control" not in sys.argv)
    sys.exit(after not in (None, before))
