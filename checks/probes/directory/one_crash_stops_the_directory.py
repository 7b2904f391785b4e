"""directory.md: "Any number of replicas may crash, pause or be cut off."

One replica of three is down for good. A follower is killed, and starts again on its own disk. A majority now runs, so a deposit should get a receipt.
With `control` that follower is stopped cleanly."""
import signal
import sys

from checks.harness.nodes import leader_of
from checks.harness.scene import end_node, staged, start, stop
from checks.harness.spectra import entry
from checks.harness.verdict import until, within

with staged("--labs", 1) as mesh:
    leader = leader_of(replicas := mesh.nodes("directory"))
    gone, follower = (node for node in replicas if node is not leader)
    stop(mesh, gone)
    until("two replicas give a receipt", lambda: mesh.deposit(0, entry("AEFVEVTK")) == 201)
    end_node(follower, signal.SIGTERM if "control" in sys.argv else signal.SIGKILL)
    start(mesh, follower)
    print("a receipt:", has_receipt := within(20, lambda: mesh.deposit(0, entry("PEPTIDEWWK")) in (200, 201)))
sys.exit(not has_receipt)
