"""GEN-3, OPS-3. A newcomer is invited under a name that a member has already, with another contact. Either `admin invite` or `join` must refuse
or say so. Otherwise the newcomer *is* that member: its first deposit makes the lab `damaged` for good, and its curator can erase the member's files.
With `control`, the newcomer has another name."""
import re
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

NAME = "smith-two" if "control" in sys.argv[1:] else "smith"
with founded(OperatedMesh) as mesh:
    mesh.join("smith")
    mesh.deposit("smith", 1)
    until("the member is searched", lambda: mesh.search([1])[2] == {1: [("smith", 1)]})

    steps = [mesh.run("admin", "invite", NAME, "--contact", "someone@elsewhere.example", "--leaf", mesh.leaves[0], "--leaf", mesh.leaves[1])]
    steps.append(mesh.try_to_join(NAME, folder="newcomer"))
    if any(step.returncode or re.search("already|warning", step.stdout + step.stderr) for step in steps):
        print("holds:", *[step.stderr for step in steps])
        sys.exit(0)
    mesh.start("newcomer")
    receipt, faults = mesh.deposit("newcomer", 2), []
    if not within(5, lambda: mesh.search([1, 2])[0] == "complete"):
        faults.append(f"the newcomer's first file got number {receipt['deposit']}, and answers say {mesh.search([1, 2])[1]}")
    mesh.at_lab("newcomer", "/v1/deposits/1", method="DELETE")
    if within(16, lambda: not list((mesh.folder / "smith/data/log").glob("*.deposit"))):
        faults.append("the newcomer withdrew 'deposit 1', and the member's only copy of its own file was erased")
    print(*faults or ["holds"], sep="\n")
    sys.exit(bool(faults))
