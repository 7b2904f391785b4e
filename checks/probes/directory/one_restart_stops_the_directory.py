""""The directory recovers by itself from a minority of bad disks." Five seconds after a fault ends, its labs are covered again.

In a mesh of the default size, one replica is down for good. Another is stopped cleanly, as for an upgrade, while the leader runs on, and starts again on
its own disk. A majority now runs, so a deposit should get a receipt within a minute, and a lab that restarts should be covered. With `control` no second
replica restarts."""
import sys

from checks.harness.nodes import health, leader_of
from checks.harness.scene import end_node, staged, start, stop
from checks.harness.spectra import library, peptide_number
from checks.harness.users import hits_of
from checks.harness.verdict import unstaged, until, within

sys.excepthook = lambda *error: unstaged(repr(error[1]))
with staged("--labs", 1) as mesh:
    leader, lab = leader_of(mesh.nodes("directory")), mesh.nodes("lab")[0]
    down, other, *_ = [node for node in mesh.nodes("directory") if node is not leader]
    stop(mesh, down)
    until("a receipt with one replica down", lambda: mesh.deposit(0, library([1]).encode()) == 201)
    if "control" not in sys.argv:
        end_node(other), start(mesh, other)
    end_node(lab), start(mesh, lab)
    has_receipt, is_covered = within(60, lambda: mesh.deposit(0, library([2]).encode()) == 201), bool(within(5, lambda: hits_of(mesh, peptide_number(1))))
    print(f"a receipt: {has_receipt}. The lab is covered: {is_covered}. {other['name']} says {health(other)}")
    if not has_receipt:
        start(mesh, down)
        print("with the third replica back, a receipt:", within(30, lambda: mesh.deposit(0, library([2]).encode()) == 201))
sys.exit(not has_receipt or not is_covered)
