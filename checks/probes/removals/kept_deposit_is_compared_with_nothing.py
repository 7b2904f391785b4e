"""deposits.md: `--replace` saves a new reading under a new number, keeps the context, and withdraws the old deposit.

A `--replace` with a wrong table fails, and the curator sends the first table again with `--replace`. The abandoned one appears later as deposit 2, and is
withdrawn. Deposit 1 must then be like any other: a better table replaces it. With `control` no wrong table is sent."""
import sys

from checks.harness.curating import command, deposit, searched
from checks.harness.nodes import all_well
from checks.harness.scene import staged, start
from checks.harness.verdict import need, until, within
from checks.probes.kits.abandoning import abandon

CONTROL = "control" in sys.argv


with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    nodes = mesh.nodes("lab")
    need("the first deposit", deposit(mesh, 20))
    CONTROL or abandon(mesh, *nodes)
    need("the first table is kept", deposit(mesh, 20, "--replace"))
    if not CONTROL:
        start(mesh, nodes[0])
        all_well(nodes)
        if within(25, lambda: 2 in searched(mesh)):
            command(mesh, "withdraw", 2, "--yes")
    until("deposit 1 alone is searched", lambda: searched(mesh) == [1], 12)
    is_replaced = deposit(mesh, 30, "--replace=1")
    is_replaced or deposit(mesh, 30, "--replace")
    is_single = within(11, lambda: len(searched(mesh)) == 1)
    print("the run is searched in", searched(mesh))
sys.exit(not (is_replaced and is_single))
