"""W221. copies.md: `--replace=N` answers the question about a live deposit, and `--revive N` that about a withdrawn one.

Table B replaces table A by mistake. The curator sends A again, with both flags that the lab advises. That must replace B, and keep the context.
With `control` the last table is a new one."""
import sys

from checks.harness.replaced_run import deposit, searched
from checks.harness.scene import staged
from checks.harness.users import listed
from checks.harness.verdict import need, within

with staged("--labs", 1) as mesh:
    need("the first two readings", deposit(mesh, 20, "--tissue", "liver") and deposit(mesh, 30, "--replace=1"))
    is_undone = deposit(mesh, 21 if "control" in sys.argv else 20, "--replace=2", "--revive", 1) and within(10, lambda: searched(mesh) == [3])
    sys.exit(not is_undone or listed(mesh)[-1].get("context") != {"tissue": "liver"})
