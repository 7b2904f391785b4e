"""promises.md: "A search that starts 10 s after a correction is confirmed uses it."

A `--replace` with a wrong table fails, and the curator sends the first table again with `--replace`. Then the run's disease is removed. When the abandoned
replacement's node returns, no search for that disease may find the run. With `control` the first table is not sent again."""
import sys
import time

from checks.harness.curating import command, deposit, searched
from checks.harness.nodes import all_well
from checks.harness.scene import staged, start
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.verdict import need, until, within
from checks.probes.kits.abandoning import abandon

CONTROL = "control" in sys.argv


def found_by(mesh, **where):
    ask = lambda: mesh.search([spectrum_of(peptide_number(1))], where=where, distinct="spectrum", deadline_ms=3000)
    answer = until("a complete answer", lambda: (reply := ask())[0] == 200 and reply[1]["status"] == "complete" and reply[1])
    return [hit["deposit"] for hit in answer["results"][0]["hits"]]


with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    nodes = mesh.nodes("lab")
    need("the first deposit", deposit(mesh, 20, "--tissue", "plasma", "--disease", "Ebola"))
    abandon(mesh, *nodes)
    need("the first table is kept", CONTROL or deposit(mesh, 20, "--replace"))
    need("the disease is removed", command(mesh, "lab", "context", 1, "--disease", ""))
    start(mesh, nodes[0])
    all_well(nodes)
    within(25, lambda: 2 in searched(mesh))
    time.sleep(11)
    need("the run is found by its tissue", found_by(mesh, tissue=["plasma"]))
    print("a search for the disease finds the deposits", found := found_by(mesh, disease=["Ebola"]))
sys.exit(bool(found))
