"""guide/tree.md: an aggregator may start "at the new place with [...] a new [certificate] of the same name", and "a change of the
tree needs no edit or restart of any other node". A lab that loses both leaves "is covered again within 15 s".

The leaves' keys are revoked one after the other, and each leaf is certified again and started at a new place. The revoked ones go on running, as
stolen machines do. The lab must use the new ones. With `control`, the revoked ones are stopped."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    def is_covered():
        return all(mesh.search([1], gateway)[2] == {1: [("hill", 1)]} for gateway in (0, 1))

    mesh.join("hill")
    mesh.deposit("hill", 1)
    until("the lab is covered", is_covered)
    time.sleep(5)
    for n in (0, 1):
        mesh.admin("revoke-certificate", f"leaf-{n}")
        if "control" in sys.argv[1:]:
            mesh.stop(f"leaf-{n}")
        mesh.configure(f"heir-{n}", "aggregator", f"leaf-{n}", listen=mesh.at(7320 + n), parents=[mesh.at(7200), mesh.at(7201)])
        mesh.start(f"heir-{n}")
        mesh.until_healthy(f"heir-{n}")
        time.sleep(12)
    if holds := within(45, is_covered):
        mesh.restart("hill")  # One dial may win by luck.
        holds = within(45, is_covered)
    print("holds" if holds else f"two healthy leaves run, and after 45 s more: {mesh.search([1])[1]}")
    sys.exit(not holds)
