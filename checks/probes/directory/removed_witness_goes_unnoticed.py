""""Too few are left for either: a replica whose witness proves its disk takes its old seat beside one that has kept running."

When an ordinary user logs out, systemd-logind removes that user's files in /dev/shm, and the replica writes on into a file without a name.
Later one replica of three is down, and this one restarts cleanly. A deposit must get a receipt, as it did before there were witnesses. With `control` the
file stays."""
import sys

from checks.harness.nodes import health, leader_of, witness_of
from checks.harness.scene import end_node, staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import unstaged, until, within

sys.excepthook = lambda *error: unstaged(repr(error[1]))
with staged("--labs", 1) as mesh:
    leader = leader_of(mesh.nodes("directory"))
    down, other = [node for node in mesh.nodes("directory") if node is not leader]
    if "control" not in sys.argv:
        witness_of(other).unlink()
    until("a receipt", lambda: mesh.deposit(0, library([1]).encode()) == 201)
    print("before the stop,", other["name"], "says", health(other))
    stop(mesh, down)
    until("a receipt with one replica down", lambda: mesh.deposit(0, library([2]).encode()) == 201)
    end_node(other), start(mesh, other)
    has_receipt = within(60, lambda: mesh.deposit(0, library([3]).encode()) == 201)
    print(f"a receipt: {has_receipt}. {other['name']} says {health(other)}")
sys.exit(not has_receipt)
