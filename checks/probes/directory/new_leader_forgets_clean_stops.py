"""K81, not wholly fixed. Contract 7: "a power cut that loses nothing still heals with no operator".

Eight further gateways get SIGTERM a few at a time, always while the directory serves. In between, its replicas are restarted one by one.
Later the power fails, and all that ran come back. With `control`, no replica is restarted before that."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    further = [f"further-{nth}" for nth in range(8)]
    for name in further:
        mesh.configure(name, "gateway", http_listen=mesh.new_address(), aggregators=[mesh.at(7200), mesh.at(7201)])
    mesh.start(*further)
    mesh.until_healthy(*further)
    for first in (0, 3, 6):
        for replica in mesh.replicas if first and "control" not in sys.argv else ():
            mesh.restart(replica)
            mesh.until_healthy(replica)
            time.sleep(1)
        time.sleep(6)
        mesh.stop(*further[first:first + 3])
    time.sleep(3)
    running = list(mesh.running)
    mesh.kill_all()
    mesh.start(*running)
    heals = within(20, lambda: mesh.search([1])[2].get(1))
    print("holds" if heals else f"a search gets {mesh.search([1])[0]}: {[line for line in mesh.run('status').stdout.splitlines() if 'waiting' in line]}")
    sys.exit(not heals)
