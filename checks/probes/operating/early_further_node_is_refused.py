"""OPS-3, operating.md. Both nodes of a lab are invited before either joins. An invitation that `invite` writes for the second must work.
By default the contact is that of another lab too, as a help desk's is. `repeat`: the contact is the lab's own, but the first node's invitation is written
again, as after a lost mail. `control`: neither."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until

CONTROL, REPEAT = "control" in sys.argv[1:], "repeat" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    mesh.join("dale", start=False)
    one, two = mesh.new_address(), mesh.new_address()
    contact = ["--contact", "hill@example.org" if CONTROL or REPEAT else "dale@example.org"]
    further = ["--add-node"] * ("--add-node" in mesh.admin("invite", "--help")) if REPEAT else contact
    mesh.admin("invite", "hill", *contact, *["--out", "lost.invitation"] * REPEAT)
    invited = mesh.run("admin", "invite", "hill", "--node", "hill-2", *further)
    print("invite:", invited.returncode, invited.stderr.strip())
    if invited.returncode:
        sys.exit(0)
    if REPEAT:
        mesh.admin("invite", "hill", *contact)
    until("hill joins", lambda: mesh.try_to_join("hill", "--peer-listen", one, "--peer", two).returncode == 0)
    done = mesh.try_to_join("hill-2", "--peer-listen", two, "--peer", one)
    print("join:", done.returncode, done.stderr.strip())
    sys.exit(bool(done.returncode))
