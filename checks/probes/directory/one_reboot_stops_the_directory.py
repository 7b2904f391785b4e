"""V7. directory.md: "Any number of replicas may crash, pause or be cut off."

One replica of three is down for good. A follower's machine reboots, which takes its witness, and it starts again on its own disk.
A majority now runs, so a deposit should get a receipt. With `control` only its process is killed."""
import sys

from checks.harness.nodes import health, leader_of, witness_of
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.verdict import until, within

with staged("--labs", 1) as mesh:
    leader = leader_of(replicas := mesh.nodes("directory"))
    gone, follower = (node for node in replicas if node is not leader)
    witness = witness_of(follower)
    stop(mesh, gone)
    until("two replicas give a receipt", lambda: mesh.deposit(0, entry("AEFVEVTK")) == 201)
    stop(mesh, follower)
    if "control" not in sys.argv:
        witness.unlink()
    start(mesh, follower)
    print("a receipt:", has_receipt := within(30, lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201), "\nthe follower:", health(follower))
sys.exit(not has_receipt)
