"""P40. "`add-researcher` refuses a used name without `--replace`, which ends the old token", and "labs treat them as before".

A lab blocks ada. Her token has leaked, and the administrator replaces it, but types Ada. With `control` the name is typed as it was given.
"""

import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.run("policy", "block", "ada", "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"])
    done = mesh.run("admin", "add-researcher", "ada" if "control" in sys.argv else "Ada", "--replace")
    print("the command exits with", done.returncode, done.stderr)
    if done.returncode == 0:
        time.sleep(10)
        old, new = mesh.search([1]), mesh.search([1], token=done.stdout.strip())
        print("the old token:", old, "\nthe new token:", new)
        sys.exit(old[0] != 401 or bool(new[2].get(1)))
