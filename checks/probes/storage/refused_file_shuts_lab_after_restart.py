"""deposits.md: a lab of two running nodes takes deposits, and a 503 for a full disk means "try again". Here the disks have room for small files.
A file that the other node has no room for gets 503, stays in `log/`, cannot be withdrawn, and is sent again every second. After the next restart the node refuses
ALL deposits, for good, and says that it "has not yet caught up with the directory". Give `control` as an argument to leave the large file out."""
import sys, time

from checks.harness.nodes import health, until_healthy
from checks.harness.processes import room_for
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import bulky_library, entry
from checks.harness.users import at_node
from checks.harness.verdict import within

with staged("--labs", 1, "--lab-replicas", 2) as mesh:
    first, second = mesh.nodes("lab")
    deposit = lambda body: at_node(mesh, first, "/v1/deposits?name=run.mgf", body)
    stop(mesh, second)
    start(mesh, second, before=room_for(1_000_000))
    until_healthy(second)
    if "control" not in sys.argv:
        print("a file that the other node has no room for:", deposit(bulky_library(2000)))
    print("a small one:", status := deposit(entry("PEPTIDEWWK"))[0])
    if status != 201:
        sys.exit(2)
    stop(mesh, first)
    start(mesh, first)
    is_taken = within(60, lambda: deposit(entry("LVNELTEFAK"))[0] in (200, 201))
    print("a small one, for 60 s after a restart:", deposit(entry("LVNELTEFAK")), health(first))
sys.exit(not is_taken)
