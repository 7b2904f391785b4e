"""ACCESS-4. A lab of one node gets two more, which list all others as peers. Nobody adds them to the `peers` of the first. One of them is running when
the first confirms a block with 200, and must not answer that researcher. With `control`, the first lists them."""
import signal
import sys

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    addresses = {node: mesh.new_address() for node in ("hill", "hill-2", "hill-3")}
    for node, own in addresses.items():
        flags = [f"--peer-listen={own}", *(f"--peer={it}" for it in addresses.values() if it != own)]
        mesh.join("hill", node, *flags * (CONTROL or node != "hill"))
    mesh.deposit("hill", 1)
    mesh.stop("hill", "hill-2")
    copy_folder(mesh.folder / "hill/data/log", mesh.folder / "hill-2/data/log", dirs_exist_ok=True)
    mesh.start("hill-2")
    until("the second node is searched", lambda: mesh.search([1])[2].get(1))
    mesh.start("hill")
    is_confirmed = within(10, lambda: mesh.at_lab("hill", "/v1/policy", b'{"researchers": {"ada": "blocked"}}', "PATCH")[0] == 200)
    print("the block is confirmed:", is_confirmed)
    mesh.stop("hill", how=signal.SIGKILL)
    leak = is_confirmed and within(12, lambda: mesh.search([1])[2].get(1), 0.1)
    print("the blocked researcher gets", leak)
    sys.exit(bool(leak))
