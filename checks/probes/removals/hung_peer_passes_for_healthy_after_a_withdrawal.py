"""OPS-1: a lab that refuses deposits for lack of a second node says so, and `status` exits with 2. In a lab of two, one node's disk hangs: a preloaded
library holds its syncs. The first thing that it must save is a withdrawal from its peer. Every deposit at that peer is then refused after 30 s,
and both nodes pass for healthy. With the argument `deposit` there is no withdrawal, which is the control. Needs cc."""
import sys, time

from checks.harness.faults import with_disk_that_can_hang
from checks.harness.nodes import health, until_healthy
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import need, until

with staged("--labs", 1, "--lab-replicas", 2) as mesh:
    sound, faulty = mesh.nodes("lab")
    flag = with_disk_that_can_hang(mesh, faulty)
    until_healthy(sound, faulty)
    until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
    time.sleep(3)
    flag.touch()
    try:
        if "deposit" not in sys.argv:
            need("the withdrawal is not confirmed", at_node(mesh, sound, "/v1/deposits/1", method="DELETE")[0] == 503)
        need("a deposit is refused", at_node(mesh, sound, "/v1/deposits", entry("LVNELTEFAK"), timeout=55)[0] == 503)
        time.sleep(12)
        statuses, code = [health(node)[0] for node in (sound, faulty)], mesh.run("status").returncode
    finally:
        flag.unlink()
print(f"/healthz gives {statuses}, and `status` exits with {code}")
sys.exit(statuses[1] == 200 or code != 2)
