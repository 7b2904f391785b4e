"""Contract 7: "a power cut that loses nothing still heals with no operator".

Seven further gateways serve for a while, and are then drained one by one with SIGTERM, as guide/tree.md says. Later the power fails, and every node that
was running comes back with its disk. With `control`, there were only five."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    further = [f"further-{nth}" for nth in range(5 if "control" in sys.argv else 7)]
    for name in further:
        mesh.configure(name, "gateway", http_listen=mesh.new_address(), aggregators=[mesh.at(7200), mesh.at(7201)])
    mesh.start(*further)
    mesh.until_healthy(*further)
    time.sleep(3)
    for name in further:
        mesh.stop(name)
        time.sleep(1)
    mesh.deposit("hill", 1)
    running = list(mesh.running)
    mesh.kill_all()
    mesh.start(*running)
    heals = within(20, lambda: mesh.try_to_deposit("hill", 2)[0] in (200, 201) and mesh.search([1])[2].get(1))
    print("holds" if heals else f"a search gets {mesh.search([1])[0]}, and a deposit {mesh.try_to_deposit('hill', 2)}")
    sys.exit(not heals)
