"""ACCESS-4. A lab of one node gets two more, which list all others as peers. Nobody adds them to the `peers` of the first. They must not answer
a researcher whose block the first has confirmed. With `control`, the first lists them."""
import sys

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until
from checks.probes.kits.second_machine import leaks_after_a_block_at

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    addresses = {node: mesh.new_address() for node in ("hill", "hill-2", "hill-3")}
    for node, own in addresses.items():
        flags = [f"--peer-listen={own}", *(f"--peer={it}" for it in addresses.values() if it != own)]
        mesh.join("hill", node, *flags * (CONTROL or node != "hill"))
    mesh.deposit("hill", 1)
    until("the lab is searched", lambda: mesh.search([1])[2].get(1))
    mesh.stop("hill-2")
    copy_folder(mesh.folder / "hill/data/log", mesh.folder / "hill-2/data/log", dirs_exist_ok=True)
    sys.exit(leaks_after_a_block_at(mesh, "hill", "hill-2"))
