"""P54. OPS-9: "`status --lab` and `lab doctor` give the true cause, since when, and advice."

A node is restored without its `policy.toml`, so that every start fails. The doctor must name that file.
With `control`, it is `node.key` that was left out.
"""

import json
import os
import sys

from checks.harness.launcher import run
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    curator = os.environ | {"SPECTRAMESH_URL": f"http://{mesh.http['hill']}", "SPECTRAMESH_TOKEN": mesh.curators["hill"]}
    until("a policy is saved", lambda: run("policy", "trust", "ada", env=curator).returncode == 0)
    mesh.stop("hill")
    file = "node.key" if "control" in sys.argv else "policy.toml"
    (mesh.folder / "hill" / file).unlink()
    mesh.start("hill")
    until("the node fails to start", lambda: mesh.running["hill"].poll() == 1)
    findings = json.loads(mesh.run("lab", "doctor", "--config", "hill/node.toml", "--json").stdout)["findings"]
    print(*[(it["cause"], it["what"], it["advice"]) for it in findings], sep="\n")
    sys.exit(not any(file in it["what"] for it in findings))
