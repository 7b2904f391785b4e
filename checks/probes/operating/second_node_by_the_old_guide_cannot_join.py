"""UPGRADE-5, OPS-3. As the guide of 0.3.0 says, a new lab gets `invite hill --contact C` and `invite hill --node hill-2`. Both exit with 0 and say
that the invitation works. So both nodes must be able to join. With `control`, the second command repeats the contact."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    one, two = mesh.new_address(), mesh.new_address()
    mesh.invite("hill")
    invited = mesh.run("admin", "invite", "hill", "--node", "hill-2", "--leaf", mesh.leaves[0], *["--contact=hill@example.org"] * CONTROL)
    print("invite exits with", invited.returncode, invited.stdout.strip(), invited.stderr.strip())
    until("the first node joins", lambda: mesh.try_to_join("hill", "--peer-listen", one, "--peer", two).returncode == 0)
    done = mesh.try_to_join("hill-2", "--peer-listen", two, "--peer", one)
    print("join exits with", done.returncode, done.stderr.strip())
    sys.exit(invited.returncode == 0 and done.returncode != 0)
