"""access.md: "All the nodes of a lab share one budget for each researcher, and it survives restarts."

A researcher uses up the budget at one node, and then searches at its peer, from which it is cut off. In a second mesh, the only node loses its disk and gets
its file again. Neither may grant the budget twice. With `control` there is no cut, and the node keeps its disk."""
import shutil
import sys
import time

from checks.harness.faults import cut_off
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry, query_of
from checks.harness.verdict import need, until

BUDGET, PEPTIDE, IS_CONTROL = 200, "PEPTIDEWWK", "control" in sys.argv
FLAGS = ["--labs", 1, "--guarded", "--network-faults", "--set", f"lab.daily_budget={BUDGET}"]


def spend(mesh):
    """The spectra that the lab searches."""
    until("the lab answers", lambda: mesh.ask(PEPTIDE)[0])
    answers = [mesh.search([query_of(PEPTIDE)] * 10, researcher=1, deadline_ms=3000) for _ in range(25)]
    time.sleep(3)
    return 10 * sum(status == 200 and bool(answer["coverage"]["covered"]) for status, answer in answers)


with staged(*FLAGS, "--lab-replicas", 2) as mesh:
    until("a receipt", lambda: mesh.deposit(0, entry(PEPTIDE)) == 201)
    apart = []
    for node, other in (mesh.nodes("lab"), mesh.nodes("lab")[::-1]):
        cut_off(mesh, [other], mesh.nodes("aggregator") + ([] if IS_CONTROL else [node]))
        time.sleep(3)
        apart.append(spend(mesh))

with staged(*FLAGS) as mesh:
    until("a receipt", lambda: mesh.deposit(0, entry(PEPTIDE)) == 201)
    emptied = [spend(mesh)]
    stop(mesh, lab := mesh.node("lab-0000"))
    if not IS_CONTROL:
        shutil.rmtree(lab["data_dir"])
    start(mesh, lab)
    until("a receipt", lambda: mesh.deposit(0, entry(PEPTIDE)) == 201)
    emptied.append(spend(mesh))

print(f"of a budget of {BUDGET}, the two nodes searched {apart} spectra, and the lone node {emptied}")
need("the budget is used up at first", min(apart[0], emptied[0]) > BUDGET / 2)
sys.exit(max(sum(apart), sum(emptied)) > BUDGET * 1.1)
