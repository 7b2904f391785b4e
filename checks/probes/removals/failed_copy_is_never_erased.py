"""withdrawal.md: every running node erases a withdrawn deposit's file in `log/`, and "if it cannot erase, /healthz says why".
If syncing the folder fails after a copy got its name (EIO, EMFILE), the file is in `log/` and the node does not know it. Erasing then does nothing,
so the name and all peaks stay on a healthy node until it restarts. Give `control` as an argument for a disk without the fault."""
import os, sys, time

from pathlib import Path
from checks.harness.nodes import health, until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import within

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    first, _, third = mesh.nodes("lab")
    stop(mesh, third)
    start(mesh, third)
    until_healthy(third)
    log = Path(third["data_dir"], "log")
    log.chmod(0o700 if "control" in sys.argv else 0o300)  # Renaming works, and opening the folder to sync it does not.
    assert at_node(mesh, first, "/v1/deposits?name=patient-7.mgf", entry("PEPTIDEWWK"))[0] == 201
    time.sleep(2)
    assert at_node(mesh, first, "/v1/deposits/1", method="DELETE")[0] == 200
    time.sleep(3)
    log.chmod(0o700)
    files = lambda: [name for name in os.listdir(log) if not name.startswith("belongs-to-")]
    within(40, lambda: not files())
    print("40 s after the fault: /healthz", health(third), "log/ holds", left := files())
sys.exit(bool(left))
