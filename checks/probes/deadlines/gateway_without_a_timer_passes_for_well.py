"""watching.md: `status` exits with 2 if any node is in trouble, and a lab is well only if every gateway covers it.

N11. A gateway under a `ulimit -i` that is used up refuses every search. It must not pass for well. `control` leaves the limit alone."""
import resource
import sys

from checks.harness.client import call
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import queries
from checks.harness.users import fill
from checks.harness.verdict import until, within

with staged("--labs", 1) as mesh:
    fill(mesh)
    stop(mesh, gateway := mesh.nodes("gateway")[0])
    start(mesh, gateway, before=None if "control" in sys.argv else lambda: resource.setrlimit(resource.RLIMIT_SIGPENDING, (0, 0)))
    until("the gateway answers, or says that it has no timer", lambda: (reply := mesh.search(queries(1)))[0] == 200 or "no timer" in str(reply[1]))
    is_well = bool(within(5, lambda: mesh.run("status").returncode == 0))
    answered, health = sum(mesh.search(queries(1))[0] == 200 for _ in range(10)), call(gateway["status_url"] + "/healthz", mesh.token(0))[0]
print(f"{answered} of 10 searches were answered, /healthz gave {health}, and `status` found {'no' if is_well else 'some'} trouble")
sys.exit(answered == 0 and (is_well or health == 200))
