"""design/directory.md, "Replacing a replica for good": "Stop the old one. If you cannot, run `spectramesh admin revoke-certificate
directory-2`. [...] If the address must change, correct it in that replica's own `directory`. All other nodes learn it by themselves."

The old replica is revoked and goes on running. Its heir starts at a new address, and must join, so that the directory can again spare a replica.
With `control`, the old one is stopped as well."""
import signal
import sys

from checks.harness.client import text_at
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.admin("revoke-certificate", "directory-2")
    if "control" in sys.argv[1:]:
        mesh.stop("directory-2")
    mesh.deposit("hill", 2)

    mesh.directory = [*mesh.directory[:2], mesh.at(7150)]  # Only the heir's own file gets the new address.
    mesh.configure("heir", "directory", "directory-2", slot=2, listen=mesh.directory[2])
    mesh.start("heir")
    faults = []
    if not within(40, lambda: mesh.health("heir") == 200):
        faults.append(f"the heir has not joined after 40 s: {text_at('http://' + mesh.http['heir'] + '/healthz', 3)}")
    if not within(10, lambda: mesh.run("status").returncode == 0):
        faults.append("status: " + " / ".join(" ".join(line.split()) for line in mesh.run("status").stdout.splitlines()[1:4]))

    mesh.stop("directory-0", how=signal.SIGKILL)
    mesh.start("directory-0")
    if not within(30, lambda: mesh.health("directory-0") == 200 and mesh.try_to_deposit("hill", 3)[0] in (200, 201)):
        faults.append(f"one replica restarted, all three run, and the directory has stopped: {mesh.try_to_deposit('hill', 3)}")
    else:
        mesh.stop("directory-1", how=signal.SIGKILL)
        if not within(30, lambda: mesh.try_to_deposit("hill", 4)[0] in (200, 201)):
            faults.append("the heir makes no majority with one other replica")
    print("\n".join(faults) or "holds")
    sys.exit(bool(faults))
