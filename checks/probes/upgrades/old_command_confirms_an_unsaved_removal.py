"""From level 16, "an administrator's removal succeeds only once more than half of the keepers have saved it" (design/removals.md).

The administrator's machine still has 0.3.0, and revokes a token while the keepers are down. The directory is restored. `control` uses the new command."""
import os
import sys
import time

from checks.harness.launcher import run
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until

KEEPERS = [f"{role}-{nth}" for role in ("gateway", "regional", "leaf") for nth in (0, 1)]

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    time.sleep(3)
    mesh.back_up()
    mesh.stop(*KEEPERS)
    binary = mesh.binary if "control" in sys.argv else os.environ["SPECTRAMESH_OLD"]
    done = run("admin", "revoke-researcher", "ada", "--mesh", mesh.admin_folder, binary=binary)
    mesh.restore_directory()
    mesh.start(*KEEPERS)
    status = until("a gateway answers", lambda: (status := mesh.search([1])[0]) in ("complete", 401) and status)
    print(f"the command exited with {done.returncode}, and the token's search is {status}")
    sys.exit(done.returncode == 0 and status != 401)
