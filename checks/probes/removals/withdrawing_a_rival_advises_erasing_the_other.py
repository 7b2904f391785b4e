"""TIME-2: a refusal says what to change. Z3's scene: deposit 2 has the right table and a receipt, and 3 is the abandoned one. The curator withdraws 3.
That erases 3, so the command must not fail with the sole, untrue advice that 2 has replaced it and should be withdrawn. With `control` 2 goes first."""
import subprocess
import sys

from checks.harness import replaced_run as scene
from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.verdict import need, unstaged, within

sys.excepthook = lambda *error: unstaged(repr(error[1]))
deposit = scene.deposit
scene.deposit = lambda mesh, rows, *flags: deposit(mesh, rows, *["--replace=1" if it == "--replace" else it for it in flags])
with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    scene.abandon_and_replace(mesh, False)
    need("both are searched", within(30, lambda: scene.searched(mesh) == [2, 3]))
    if "control" in sys.argv:
        scene.command(mesh, "withdraw", 2, "--yes")
    done = run("withdraw", 3, "--yes", "--mesh", mesh.folder, "--lab", "lab-0000", binary=BINARY, stdin=subprocess.DEVNULL)
    print("withdraw 3: exit", done.returncode, said := done.stdout + done.stderr)
    need("deposit 3 is gone", within(12, lambda: 3 not in scene.searched(mesh)))
sys.exit("has replaced that deposit" in said and "Withdrew deposit 3" not in said)
