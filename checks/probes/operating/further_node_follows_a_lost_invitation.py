"""OPS-3. Both nodes of a lab with no contact are invited before either joins. The first node's invitation is then written again, as after a lost mail.
That of the second must still work. With `control`, no mail is lost."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until

with founded(OperatedMesh) as mesh:
    one, two = mesh.new_address(), mesh.new_address()
    is_lost = "control" not in sys.argv[1:]
    mesh.admin("invite", "hill", *["--out", "lost.invitation"] * is_lost)
    mesh.admin("invite", "hill", "--node", "hill-2", "--add-node")
    if is_lost:
        mesh.admin("invite", "hill")
    until("hill joins", lambda: mesh.try_to_join("hill", "--peer-listen", one, "--peer", two).returncode == 0)
    done = mesh.try_to_join("hill-2", "--peer-listen", two, "--peer", one)
    print("join:", done.returncode, done.stderr.strip())
    sys.exit(bool(done.returncode))
