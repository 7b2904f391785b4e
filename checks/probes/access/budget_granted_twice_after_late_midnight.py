"""access.md: "All the nodes of a lab share one budget", and when a node's clock is put right "the true day goes on where it was".
A node that already has three days' counts drops what its peer says of a new day, and never asks for it again. So if its clock reaches midnight later than its peer's,
it knows nothing of what was spent meanwhile, and grants the whole budget again if the peer then stops. Give `control` as an argument to let both reach midnight together. Needs `cc`."""
import sys, time

from checks.harness.faults import cut_off, with_shiftable_clocks
from checks.harness.nodes import until_healthy
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import until

DAY, BUDGET = 86400, 200

with staged("--labs", 1, "--lab-replicas", 2, "--guarded", "--network-faults", "--set", f"lab.daily_budget={BUDGET}") as mesh:
    def spend(batches):
        """The spectra that the lab searches."""
        answers = [mesh.search([{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, **PEAKS}] * 10, researcher=1) for _ in range(batches)]
        return 10 * sum(status == 200 and bool(answer["coverage"]["covered"]) for status, answer in answers)

    def serve_from(node, other):
        cut_off(mesh, [other], mesh.nodes("aggregator"))
        time.sleep(3)
        until(f"{node['name']} answers", lambda: mesh.ask("PEPTIDEWWK")[0])

    until("a deposit is taken", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
    shifters, folder = [], mesh.folder
    for node in mesh.nodes("lab"):
        mesh.folder = folder / f"clock-{node['name']}"
        mesh.folder.mkdir()
        shifters.append(with_shiftable_clocks(mesh, node["name"])[1])
    mesh.folder, (punctual, late) = folder, mesh.nodes("lab")
    until_healthy(punctual, late)
    serve_from(punctual, late)
    for day in range(3):
        for shift in shifters:
            shift(wall=day * DAY)
        spend(1)
        time.sleep(2.5)

    for shift in shifters[:1 + ("control" in sys.argv)]:
        shift(wall=3 * DAY)
    time.sleep(2.5)
    serve_from(punctual, late)
    first = spend(25)
    time.sleep(2.5)
    shifters[1](wall=3 * DAY)
    time.sleep(3)
    mesh.kill(punctual)
    serve_from(late, punctual)
    second = spend(25)
    print(f"of a budget of {BUDGET}, one node searched {first} spectra, and then, on the same day by both clocks, the other {second}")
sys.exit(first + second > BUDGET * 1.1)
