"""operating.md: `--add-node` means a further node of a lab. CLIENT-9: a flag that cannot be obeyed is an error.
`invite hil --node hill-2 --add-node --contact ...` has a slip in the lab's name. It must not found a lab. `control` leaves out `--contact`."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    one, two = mesh.new_address(), mesh.new_address()
    mesh.join("hill", "hill", "--peer-listen", one, "--peer", two)
    flags = ["--add-node"] * ("--add-node" in mesh.admin("invite", "--help")) + ["--contact", "hill@example.org"] * (not CONTROL)
    done = mesh.run("admin", "invite", "hil", "--node", "hill-2", "--leaf", mesh.leaves[0], *flags)
    print("invite:", done.returncode, done.stderr.strip())
    if done.returncode or mesh.try_to_join("hill-2", "--peer-listen", two, "--peer", one).returncode:
        sys.exit(0)
    mesh.start("hill-2")
    within(8, lambda: "hil" in (mesh.search([1])[1].get("covered") or {}))
    status, coverage, _ = mesh.search([1])
    print(status, coverage)
    sys.exit(1 if "hil" in {**(coverage.get("covered") or {}), **(coverage.get("missing") or {})} else 2)
