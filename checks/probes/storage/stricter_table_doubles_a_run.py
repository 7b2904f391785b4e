"""U97. deposits.md: "If another table or flag gives mostly the same peptides for the same file, the command asks".
A stricter table keeps 15 of 40 matches, so every
entry is a duplicate. It is saved unasked. With `control` it keeps 25."""
import sys
import time

from checks.harness.curating import deposit, searched
from checks.harness.scene import staged
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    need("it is saved", deposit(mesh, 40))
    deposit(mesh, 25 if "control" in sys.argv else 15)
    time.sleep(2)
    print("searched in", found := searched(mesh))
sys.exit(len(found) != 1)
