"""ACCESS-4, ACCESS-6, GEN-2. "A node that starts without a change that was once saved answers nobody."

A lab blocks everyone but ada. While the directory is down, `policy remove ada` shuts her out, and exits with 0. The lab's machine is then restored, and the
directory returns whole. Ada must get no hit, or the command must have exited with 3, as `policy block` does. With `control` the directory stays up."""
import shutil
import signal
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, unstaged, until, within

sys.excepthook = lambda *error: unstaged(repr(error[1]))
with founded(OperatedMesh) as mesh:
    def policy(*words):
        return mesh.run("policy", *words, "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"]).returncode

    down = [] if "control" in sys.argv else mesh.replicas
    mesh.join("hill")
    mesh.deposit("hill", 1)
    need("an allow-list", policy("block", "--everyone") in (0, 3) and policy("allow", "ada") == 0)
    until("ada gets the hit", lambda: mesh.search([1])[2].get(1))
    mesh.stop("hill")
    copy_folder(mesh.folder / "hill", mesh.folder / "copy")
    mesh.start("hill")
    until("ada gets the hit", lambda: mesh.search([1])[2].get(1))
    mesh.stop(*down)
    status = policy("remove", "ada")
    until("ada is declined", lambda: mesh.search([1])[1].get("missing") == {"hill": "declined"})
    time.sleep(3)
    mesh.stop("hill", how=signal.SIGKILL)
    shutil.rmtree(mesh.folder / "hill")
    copy_folder(mesh.folder / "copy", mesh.folder / "hill")
    mesh.start(*down, "hill")
    leak = within(15, lambda: mesh.search([1])[2].get(1), 0.2)
    print(f"`policy remove` exited with {status}. Ada gets {mesh.search([1])}, and /healthz gives {mesh.health('hill')}")
    sys.exit(status == 0 and bool(leak))
