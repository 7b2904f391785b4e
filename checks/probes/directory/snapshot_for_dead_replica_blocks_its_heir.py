"""directory.md: after a minority restarts, "the leader brings it up to date"; replicas are meant to put up with links of 2 Mbit/s. But the leader also goes on sending
8 MB of snapshot to the replica's dead predecessor, on the same connection, again and again. The heir's last, short chunk has a short time limit, waits behind that, and so
the whole transfer starts again, for ever, even in an idle mesh. Here the link has 10 Mbit/s. With the argument `control` the snapshot is LARGER, its last chunk longer, and it arrives."""
import sys, time
from pathlib import Path

from checks.harness.nodes import leader_of
from checks.harness.scene import crash, staged
from checks.harness.spectra import entry
from checks.harness.verdict import until
from checks.probes.kits.long_service import AsLab, behind_slow_link, one_more, page, record

RECORDS, BYTES_PER_S, PATIENCE = 102_300 if "control" in sys.argv else 79_500, 1.25e6, 75

with staged("--labs", 9) as mesh:
    leader, old_labs = leader_of(mesh.nodes("directory"), timeout=5), mesh.nodes("lab")[1:]
    away = next(node for node in mesh.nodes("directory") if node is not leader)
    until("every replica serves", lambda: all(page(node, "/healthz") for node in mesh.nodes("directory")))
    for node in old_labs:
        crash(mesh, node)
    callers = [AsLab(node, leader) for node in old_labs]
    record(callers, 1, RECORDS // len(callers))
    crash(mesh, away)
    inlet = behind_slow_link(away, BYTES_PER_S)
    for _ in range(20_400 // len(callers)):  # five minutes of the target load, after which the replicas take a snapshot
        one_more(callers)
    mesh.deposit(0, entry("PEPTIDEWWK"))
    mesh.at_lab(0, "/v1/deposits/1", method="DELETE")
    snapshot = Path(leader["data_dir"]) / "snapshot"
    until("the leader has a snapshot", snapshot.exists)
    time.sleep(3)
    size = snapshot.stat().st_size
    print(f"the snapshot has {size:,} bytes, which take {size / BYTES_PER_S:.0f} s on the replica's link", flush=True)
    mesh.restart(away)
    began = time.monotonic()
    while not (is_well := page(away, "/healthz")) and time.monotonic() - began < PATIENCE:
        time.sleep(0.3)
    print(f"after {time.monotonic() - began:.0f} s it {'serves' if is_well else 'still does not serve'}; it has been sent {inlet.carried / size:.1f} times the snapshot")
sys.exit(not is_well)
