"""U94. REMOVE-3. The new command deposits a run at level 16, and it is withdrawn. The command of 0.3.0 sends it with a grown table.
It must not come back. With `control` the second command is the new one."""
import os
import sys
import time

from checks.harness.curating import command, deposit, searched
from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    need("it is saved and withdrawn", deposit(mesh, 30) and command(mesh, "withdraw", 1, "--yes"))
    deposit(mesh, 31, binary=BINARY if "control" in sys.argv else os.environ["SPECTRAMESH_OLD"])
    time.sleep(2)
    print("searched in", found := searched(mesh))
sys.exit(bool(found))
