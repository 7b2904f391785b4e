"""removals.md: "A new era opens" once "half of the keepers have handed over all that they hold". README: only the loss of most of them needs an operator.

A mesh of 13 keepers is shut down with SIGTERM, node by node and the directory last. Nine start again, but not the four that were stopped last.
With `control`, all are killed instead."""
import signal
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    further = [f"further-{nth}" for nth in range(7)]
    for name in further:
        mesh.configure(name, "gateway", http_listen=mesh.new_address(), aggregators=[mesh.at(7200), mesh.at(7201)])
    mesh.start(*further)
    mesh.until_healthy(*further)
    time.sleep(5)
    early, late = [*further[1:], "gateway-0", "regional-0", "leaf-0"], [further[0], "gateway-1", "regional-1", "leaf-1"]
    for name in early + late:
        mesh.stop(name, how=signal.SIGKILL if "control" in sys.argv else signal.SIGTERM)
        time.sleep(0.3)
    mesh.stop(*(rest := list(mesh.running)))
    mesh.start(*rest, *early)
    heals = within(20, lambda: mesh.search([1])[2].get(1))
    print("holds" if heals else f"9 of 13 keepers run, but a search gets {mesh.search([1])[0]}, and a deposit {mesh.try_to_deposit('hill', 2)}")
    sys.exit(not heals)
