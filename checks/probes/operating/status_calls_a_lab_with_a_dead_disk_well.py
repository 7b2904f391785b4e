"""P34. "`status --lab` gives the true cause", and `LabRefusesDeposits` fires for a lab that "takes no deposit, because of its disk".

The lab's disk stops taking writes, as when the kernel has made it read-only. With `control`, it stays sound.
"""

import json
import subprocess
import sys

from checks.harness.launcher import QUIET
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.processes import obey_permissions
from checks.harness.verdict import need, within

with founded(OperatedMesh) as mesh:
    mesh.join("hill", start=False)
    (mesh.folder / "hill.log").touch()
    mesh.running["hill"] = subprocess.Popen([mesh.binary, "node", "--config", mesh.folder / "hill/node.toml"], preexec_fn=obey_permissions, **QUIET)
    mesh.deposit("hill", 1)
    need("the lab is well", within(30, lambda: mesh.run("status", "--lab", "hill").returncode == 0))
    if "control" not in sys.argv:
        subprocess.run(["chmod", "-R", "a-w", mesh.folder / "hill/data"])
        need("the disk refuses", mesh.try_to_deposit("hill", 2)[0] == 503)

    is_honest = within(70, lambda: mesh.try_to_deposit("hill", 2)[0] in (200, 201) or mesh.run("status", "--lab", "hill").returncode == 2, pause=2)
    print("a deposit:", mesh.try_to_deposit("hill", 2), "\n/healthz:", mesh.health("hill"), "\nstatus exits with", mesh.run("status").returncode)
    print("findings:", json.loads(mesh.run("status", "--lab", "hill", "--json").stdout)["findings"])
    subprocess.run(["chmod", "-R", "u+w", mesh.folder / "hill/data"])
    sys.exit(not is_honest)
