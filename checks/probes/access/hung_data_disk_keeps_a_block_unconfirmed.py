"""ACCESS-4. `policy` names the nodes that lack a change. "A full or slow data disk must not stand in the way of a block."

Writes of one node's ledger hang, while its policy's disk is sound. It saves a block and follows it, so the command must exit with 0, as before the fix of K36.
With `control` nothing hangs."""
import os
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, unstaged

sys.excepthook = lambda *error: unstaged(repr(error[1]))
with founded(OperatedMesh) as mesh:
    first, second = mesh.new_address(), mesh.new_address()
    mesh.join("hill", "hill", f"--peer-listen={first}", f"--peer={second}")
    mesh.join("hill", "hill-2", f"--peer-listen={second}", f"--peer={first}")
    mesh.deposit("hill", 1)
    time.sleep(3)
    if "control" not in sys.argv:
        (ledger := mesh.folder / "hill-2/data/ledger").unlink()
        os.mkfifo(ledger)
    tries = [mesh.run("policy", "block", "ada", "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"]) for _ in range(2)]
    need("the second node has saved the block", "researchers.ada" in (mesh.folder / "hill-2/policy.toml").read_text())
    print([it.returncode for it in tries], tries[-1].stderr)
    sys.exit(tries[-1].returncode != 0)
