"""operating.md: a removal exits with 0 if "every gateway has heard". removals.md: "A new certificate takes over a silent seat of its name".

A gateway and a leaf bear their machine's name, and both crash. The gateway is certified again and started, and the leaf follows with its old key.
Every node then runs, and a removal must exit with 0. With `control`, the leaf has another name."""
import signal
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh

with founded(OperatedMesh) as mesh:
    regionals = [mesh.at(7200), mesh.at(7201)]
    mesh.configure("leaf-2", "aggregator", None if "control" in sys.argv else "server", listen=mesh.at(7302), parents=regionals)
    mesh.configure("gateway-2", "gateway", "server", http_listen=mesh.at(7402), aggregators=regionals)
    mesh.start("leaf-2", "gateway-2")
    token = mesh.admin("add-researcher", "bo")
    time.sleep(8)
    for name in ("leaf-2", "gateway-2"):
        mesh.stop(name, how=signal.SIGKILL)
        time.sleep(2)
    mesh.admin("certify", "gateway", "server", "--out", mesh.folder / "new")
    copy_folder(mesh.folder / "new", mesh.folder / "gateway-2", dirs_exist_ok=True)
    for name in ("gateway-2", "leaf-2"):
        mesh.start(name)
        mesh.until_healthy(name)
        time.sleep(8)
    done = mesh.run("admin", "revoke-researcher", "bo")
    print(f"exit {done.returncode}; status: exit {mesh.run('status').returncode}; bo gets {[mesh.search([1], n, token)[0] for n in range(3)]}", done.stderr)
    sys.exit(done.returncode != 0)
