"""upgrading.md: a mesh below level 17 raises its level before it is upgraded while it serves.

0.4.0 (SPECTRAMESH_OLD) founds a mesh, and 0.5.0 (SPECTRAMESH_LAST) serves it. A node of each role that is upgraded must exit and name
`admin raise-level`, and go back unharmed. The new registrar must let no machine join. Once the level is raised, the same upgrades must work."""
import os
import sys

from checks.harness.machine import BINARY
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

OLD, LAST = os.environ["SPECTRAMESH_OLD"], os.environ["SPECTRAMESH_LAST"]
NODES = ["directory-0", "leaf-0", "gateway-1", "hill"]


def restart(name, binary):
    mesh.stop(name)
    mesh.binary = binary
    mesh.start(name)


def refusal_of(lab):
    """Once the registrar listens."""
    return until("the registrar decides", lambda: "cannot reach" not in (done := mesh.try_to_join(lab)).stderr and [done.returncode and done.stderr])[0] or ""


with founded(OperatedMesh, binary=LAST, founder=OLD) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.invite("dale")
    holds = {}
    for name in NODES:
        restart(name, BINARY)
        holds[f"{name} exits"] = within(20, lambda name=name: mesh.running[name].poll() == 1) and "admin raise-level" in mesh.log(name)
        restart(name, LAST)
        mesh.until_healthy(name)
    restart("registrar", BINARY)
    holds["nobody joins"] = "admin raise-level" in refusal_of("dale")
    mesh.binary = LAST
    until("the level rises", lambda: mesh.run("admin", "raise-level").returncode == 0)
    for name in NODES:
        restart(name, BINARY)
        mesh.until_healthy(name)
    holds["a lab joins"] = not refusal_of("dale")
    holds["the deposit is found"] = within(10, lambda: mesh.search([1], 1)[2] == {1: [("hill", 1)]})
    print(holds)
sys.exit(not all(holds.values()))
