"""P32. "`admin log` has every changing command", and after a restore: "Repeat `retire` when the lab is back, and with `--digest`".

The administrator retires a deposit with the digest of its receipt, and later repeats the command from the log. `control` gives only 12 digits.
"""

import json
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    digest = mesh.deposit("hill", 1)["digest"][:12 if "control" in sys.argv else 64]
    mesh.admin("retire", "hill", 1, "--digest", digest, "--yes")
    logged = json.loads(mesh.admin("log", "retire", "--json"))["acts"][0]["command"]
    repeated = mesh.run("admin", *logged)
    print("logged:", *logged, "\nrepeating that exits with", repeated.returncode, repeated.stderr)
    sys.exit(digest[:12] not in " ".join(logged) or repeated.returncode == 1)
