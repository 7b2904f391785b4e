"""FE1. "A receipt means that the deposit is synced to the lab's disk (to two, if the lab has several nodes)" (deposits.md; SAVE-1).

A lab gains a second node. The first node's `node.toml` then goes back to before that, and it keeps its key, so no `join` counts its peers. It must give no
receipt while the second node is paused. With `control` the file stays."""
import signal
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

with founded(OperatedMesh) as mesh:
    first, second, config = mesh.at(7600), mesh.at(7601), mesh.folder / "hill/node.toml"
    mesh.join("hill")
    early = config.read_text()
    mesh.stop("hill")
    config.write_text(early.replace("peers = []", f'peer_listen = "{first}"\npeers = ["{second}"]'))
    mesh.start("hill")
    mesh.join("hill", "hill-2", "--peer-listen", second, "--peer", first)
    mesh.deposit("hill-2", 1)
    mesh.stop("hill")
    if "control" not in sys.argv:
        config.write_text(early)
        for callers in ("policy.toml.peers", "data/peers.json"):
            (mesh.folder / "hill" / callers).unlink()
    mesh.start("hill")
    mesh.running["hill-2"].send_signal(signal.SIGSTOP)
    has_receipt = within(20, lambda: mesh.try_to_deposit("hill", 2)[0] in (200, 201))
    mesh.running["hill-2"].send_signal(signal.SIGCONT)
sys.exit(has_receipt)
