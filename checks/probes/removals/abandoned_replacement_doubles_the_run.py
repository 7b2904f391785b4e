"""A run has one live deposit, unless it was withdrawn or its curator chose to have two.

In a lab of three, `--replace` with a wrong table fails, and its node goes down. The right table gets a receipt at another node, and the first returns.
The run must be searched only once. With `control` the wrong table is never sent."""
import sys

from checks.harness.replaced_run import abandon_and_replace, searched
from checks.harness.scene import staged
from checks.harness.verdict import unstaged, within

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    abandon_and_replace(mesh, CONTROL)
    within(30, lambda: searched(mesh) != [2])
    within(11, lambda: searched(mesh) == [2])
    print("the run is searched in", found := searched(mesh))
sys.exit(found != [2])
