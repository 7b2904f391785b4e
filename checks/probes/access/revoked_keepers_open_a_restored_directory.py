"""A removal that exits with 0 outlasts a restore (design/removals.md, "Keepers").

One of two machines goes missing, with its gateway, regional and leaf. Their keys are revoked, and then a researcher. The directory is restored
while the other machine is late, and the missing one is on again. The removal must exit with 3 or last. With `control`, that machine stays off."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

GOOD, GONE = ([f"{role}-{nth}" for role in ("gateway", "regional", "leaf")] for nth in (0, 1))

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    until("the deposit is searched", lambda: mesh.search([1], 1)[2].get(1))
    time.sleep(3)
    mesh.back_up()
    mesh.stop(*GONE)
    print("the keys' revocations exit with", [mesh.run("admin", "revoke-certificate", name).returncode for name in GONE])
    code = mesh.run("admin", "revoke-researcher", "ada").returncode
    need("the removal is recorded", code in (0, 3))
    until("the token is refused", lambda: mesh.search([1])[0] == 401)
    mesh.stop(*GOOD, "hill")
    mesh.restore_directory()
    mesh.start(*[] if "control" in sys.argv else GONE)
    listed = within(12, lambda: (done := mesh.run("admin", "researchers")).returncode == 0 and done.stdout)
    answer = listed and within(8, lambda: (status := mesh.search([1], 1)[0]) in ("complete", "partial") and status)
    print(f"the directory serves:\n{listed}the revoked gateway answers the revoked token: {answer}" if listed else "holds")
    mesh.start(*GOOD)
    need("it opens with the good keepers", within(20, lambda: mesh.run("admin", "researchers").returncode == 0))
    print("the removal exited with", code)
    sys.exit(code == 0 and bool(listed))
