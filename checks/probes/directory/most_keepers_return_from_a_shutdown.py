"""K92. A restarted directory waits only for most of its keepers, so an orderly shutdown must be no worse than a crash.

Thirteen gateways and aggregators get SIGTERM one after the other, and then the replicas do. The nine that stopped first come back with the replicas.
The deposit should be searched. With `control` all get SIGKILL at once."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    further = [f"further-{nth}" for nth in range(7)]
    for name in further:
        mesh.configure(name, "gateway", http_listen=mesh.new_address(), aggregators=[mesh.at(7200), mesh.at(7201)])
    mesh.start(*further)
    mesh.until_healthy(*further)
    until("the deposit is searched", lambda: mesh.search([1])[2].get(1))
    time.sleep(10)
    returning, absent = [*further[1:], "gateway-0", "regional-0", "leaf-0"], [further[0], "gateway-1", "regional-1", "leaf-1"]
    if "control" in sys.argv:
        mesh.kill_all()
    else:
        for name in [*returning, *absent]:
            mesh.stop(name)
            time.sleep(0.5)
        mesh.stop(*mesh.running)
    mesh.start(*mesh.replicas, *returning, "hill")
    heals = within(30, lambda: mesh.search([1])[2].get(1))
    print("holds" if heals else f"a search gets {mesh.search([1])[0]}: {[line for line in mesh.run('status').stdout.splitlines() if 'waiting' in line]}")
    sys.exit(not heals)
