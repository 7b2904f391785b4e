"""P42. "`status --lab` and `lab doctor` give the true cause, since when, and advice."

A lost file is copied back into log/ as the guide says, but the node's user cannot read the copy, as when root has made it. With `control` it can.
"""

import shutil
import subprocess
import sys

from checks.harness.launcher import QUIET, run
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.processes import obey_permissions
from checks.harness.verdict import until

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.stop("hill")
    (file,), config = (mesh.folder / "hill/data/log").glob("*.deposit"), mesh.folder / "hill/node.toml"
    print(f"a copy by root gets the mode {file.stat().st_mode & 0o777:o}")
    shutil.rmtree(mesh.folder / "hill/data/index")
    file.chmod(0o600 if "control" in sys.argv else 0)
    mesh.running["hill"] = subprocess.Popen([mesh.binary, "node", "--config", config], preexec_fn=obey_permissions, **QUIET)
    until("the node has judged its log", lambda: (found := mesh.search([1]))[0] == "complete" or found[1].get("missing") == {"hill": "damaged"}, 120)
    if mesh.search([1])[0] != "complete":
        said = run("lab", "doctor", "--config", config, preexec_fn=obey_permissions).stdout
        print(said)
        sys.exit(not any(words in said for words in ("chown", "ermission", "cannot read")))
