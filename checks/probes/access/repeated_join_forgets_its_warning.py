"""operating.md: if gateways have not confirmed the revocation, "`join` names them, and with `--no-start` exits with 3".

A gateway is down while a lab gets a new key, so `join` exits with 3. The same command must not exit with 0 while that gateway has still not confirmed.
With `control` the gateway comes back first."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until

with founded(OperatedMesh) as mesh:
    mesh.until_healthy("gateway-1")
    mesh.join("hill", start=False)
    mesh.stop("gateway-1")
    mesh.invite("hill", replace=True)
    need("the first join warns", mesh.try_to_join("hill").returncode == 3)
    if "control" in sys.argv:
        mesh.start("gateway-1")
        until("the gateway confirms", lambda: mesh.run("admin", "check-removals").returncode == 0)
    repeated, checked = mesh.try_to_join("hill"), mesh.run("admin", "check-removals")
    print("the repeat exits with", repeated.returncode, repeated.stderr, "and check-removals with", checked.returncode, checked.stderr)
    sys.exit(repeated.returncode == 0 and checked.returncode != 0)
