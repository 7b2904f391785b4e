"""The directory notes each change of a policy, so a node that reaches it can know that it lacks one.

Two nodes of a lab are cut apart, and both reach the directory. One saves a block, and stops. The other must give that researcher no hit.
With `control` nothing is cut.
"""
import sys
import time

from checks.harness.faults import cut_off
from checks.harness.scene import staged, stop
from checks.harness.spectra import entry
from checks.harness.verdict import need, until, within

with staged("--labs", 1, "--lab-replicas", 2, "--network-faults") as mesh:
    def hits():
        return mesh.ask("LVNELTEFAK", deadline_ms=3000)[0]

    first, second = mesh.nodes("lab")
    until("the deposit is saved", lambda: mesh.deposit(0, entry("LVNELTEFAK")) == 201)
    until("it is searched", hits)
    if "control" not in sys.argv:
        cut_off(mesh, [first], [second])
        time.sleep(3)
    block = mesh.run("policy", "block", "researcher-0000", "--lab", "lab-0000")
    need("the block is saved", block.returncode in (0, 3))
    print("the command exits with", block.returncode, block.stderr)
    stop(mesh, first)
    time.sleep(11)
    print("the blocked researcher gets", leak := within(5, hits))
sys.exit(bool(leak))
