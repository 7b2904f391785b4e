"""P2 again. Two labs are invited as smith, with different contacts, before either joins. The later one has three nodes. Its first is refused, as it should be.
Its two further nodes must not become nodes of the member. With `control`, the newcomer has another name."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

CONTROL = "control" in sys.argv[1:]
NAME = "jones" if CONTROL else "smith"
with founded(OperatedMesh) as mesh:
    terms = ["--contact", "bo@far.example", "--leaf", mesh.leaves[0], "--leaf", mesh.leaves[1]]
    peers = {f"far-{n}": mesh.new_address() for n in (1, 2, 3)}
    for node in peers:
        mesh.admin("invite", NAME, "--node", node, *terms, *["--add-node"] * (node != "far-1" and "--add-node" in mesh.admin("invite", "--help")))
    mesh.join("smith")
    mesh.deposit("smith", 1)
    until("the member is searched", lambda: mesh.search([1])[2] == {1: [("smith", 1)]})
    joined = []
    for node, own in peers.items():
        done = mesh.try_to_join(node, f"--peer-listen={own}", *(f"--peer={it}" for it in peers.values() if it != own))
        print(node, "join exits with", done.returncode, done.stderr.strip()[:120])
        joined += [node] * (done.returncode == 0)
    if not joined:
        sys.exit(0)
    mesh.start(*joined)
    time.sleep(10)
    print("their list of deposits:", str(mesh.at_lab(joined[-1], "/v1/deposits"))[:300])
    print("their first deposit:", str(mesh.try_to_deposit(joined[-1], 2))[:200])
    print("they withdraw number 1:", str(mesh.at_lab(joined[-1], "/v1/deposits/1", method="DELETE"))[:200])
    print("the member has erased its only copy:", within(15, lambda: not list((mesh.folder / "smith/data/log").glob("*.deposit"))), mesh.search([1]))
    sys.exit((mesh.folder / joined[-1] / "data/belongs-to-smith").exists())
