"""JN37. A replica's memory should not grow with the mesh's age. It keeps old records in volumes on its disk.

A lab records 200,000 deposits, and then withdraws them. A follower is restarted before and after the withdrawals, so that it holds only what it needs.
It must not have grown by 150 bytes for each. With `control` nothing is withdrawn."""
import sys

from checks.harness.nodes import all_well, leader_of
from checks.harness.scene import crash, staged
from checks.probes.kits.long_service import AsLab, megabytes, record, remove

DEPOSITS = 200_000

with staged("--labs", 1) as mesh:
    [node], leader = mesh.nodes("lab"), leader_of(replicas := mesh.nodes("directory"), timeout=5)
    follower = next(replica for replica in replicas if replica is not leader)

    def size_after_a_restart():
        crash(mesh, follower)
        mesh.restart(follower)
        all_well([follower], 90, timeout=5)
        return megabytes(follower, "RssAnon")

    crash(mesh, node)
    record([lab := AsLab(node, leader)], 1, DEPOSITS)
    size_after_a_restart()  # The first start after the records may still seal some of them.
    before = size_after_a_restart()
    if "control" not in sys.argv:
        remove([lab], 1, DEPOSITS)
    after = size_after_a_restart()
    print(f"from {before:.0f} to {after:.0f} MB, which is {(each := (after - before) * 1e6 / DEPOSITS):.0f} bytes for each deposit")
sys.exit(each > 150)
