"""OPS-4. A lab has `allowed_leaves = []`, as the changelog of 0.3.0 advises. Its key is revoked, and it is invited again with `--region`, as in every
example of the guides. After `join` on its old folder has succeeded, its node must start and be searched. With `control`, it has no `allowed_leaves`."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    mesh.join("hill", start=False)
    file = mesh.folder / "hill/node.toml"
    if "control" not in sys.argv[1:]:
        file.write_text(file.read_text().replace("[role.lab]\n", "[role.lab]\nallowed_leaves = []\n"))
    mesh.start("hill")
    mesh.deposit("hill", 1)
    until("the lab is searched", lambda: mesh.search([1])[0] == "complete")
    before = file.read_text()
    mesh.admin("revoke-certificate", "hill")
    until("an invitation", lambda: mesh.run("admin", "invite", "hill", "--region", "regional-0").returncode == 0)
    done = mesh.try_to_join("hill")
    mesh.restart("hill")
    holds = file.read_text() == before if done.returncode else within(8, lambda: mesh.search([1])[2] == {1: [("hill", 1)]})
    print("holds" if holds else f"join exits with {done.returncode}, and the node then says: {mesh.log('hill').splitlines()[-1]}")
    sys.exit(not holds)
