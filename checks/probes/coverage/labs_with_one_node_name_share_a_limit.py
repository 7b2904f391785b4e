""""Five seconds after a fault ends, its labs are covered again." operating.md allows nodes of several labs to bear one name.

Forty labs each call their node `main`. Their two leaves restart. With `control` each node has a name of its own."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

LABS = [f"lab{nth}" for nth in range(40)]

with founded(OperatedMesh) as mesh:
    for lab in LABS:
        mesh.invite(lab, node := lab if "control" in sys.argv else "main")
        until(f"{lab} joins", lambda lab=lab: mesh.try_to_join(node, folder=lab).returncode == 0)
        mesh.start(lab)
    for lab in LABS:
        mesh.deposit(lab, 1)

    def covered():
        return len(mesh.search([1])[1].get("covered") or {})

    until("all labs are covered", lambda: covered() == len(LABS), 90)
    mesh.stop("leaf-0", "leaf-1")
    mesh.start("leaf-0", "leaf-1")
    mesh.until_healthy("leaf-0", "leaf-1")
    began = time.monotonic()
    within(60, lambda: covered() == len(LABS))
    took = time.monotonic() - began
    print(
        f"all labs were covered {took:.1f} s after the leaves were healthy. leaf-0 turned {mesh.log('leaf-0').count('sent too much lately')} connections away"
    )
sys.exit(took > 8)
