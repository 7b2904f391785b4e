"""GEN-3: "Never lose data that was confirmed as saved."

In a lab of three, `--replace` with a wrong table fails, since the peers are frozen. That node goes down, and the others return. There the curator sends
the right table with `--replace`, and gets a receipt. Then the first node returns. The deposit with the receipt must still be searched.
With `control` the wrong table is never sent."""
import sys

from checks.harness.replaced_run import abandon_and_replace, searched
from checks.harness.scene import staged
from checks.harness.users import listed
from checks.harness.verdict import unstaged, until, within

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    abandon_and_replace(mesh, CONTROL)
    within(30, lambda: not searched(mesh, 40))
    print("number, spectra, withdrawn:", [(row["deposit"], row["spectra"], row["withdrawn"]) for row in until("a list", lambda: listed(mesh))])
    print("scan 40 is found in", found := searched(mesh, 40))
sys.exit(found != [2])
