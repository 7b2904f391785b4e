"""directory.md: after a minority restarts, "the leader brings it up to date, and only then does it vote or answer". But a replica that missed 5,000 entries (75 s at the
target load) needs the whole snapshot, and the leader goes on purging its log while that travels. If it travels for longer than 5,000 entries, it is out of date on arrival and
the next is sent, for ever; after about six, /healthz even says 200. The probe runs the target load 12 times as fast, and the control is the same replica once the load has stopped.
With the argument `slow` nothing is sped up: 33 deposits a second, one in a hundred withdrawn, and eleven hours' records on a link of 8 Mbit/s (twenty minutes)."""
import re, sys, threading, time
from pathlib import Path

from checks.harness.nodes import leader_of
from checks.harness.scene import crash, staged
from checks.harness.spectra import entry
from checks.harness.verdict import unstaged, until
from checks.probes.kits.long_service import AsLab, behind_slow_link, one_more, page, record

RECORDS, BYTES_PER_S, FILLER_PER_S, PATIENCE = (1_300_000, 1e6, 0, 900) if "slow" in sys.argv else (240_000, 2e6, 730, 65)


def at_rate(per_second, step, is_over):
    def run():
        began = time.monotonic()
        for count in range(int(per_second * (PATIENCE + 200))):
            if is_over.wait(max(0, began + count / per_second - time.monotonic())):
                return
            step(count)
    threading.Thread(target=run, daemon=True).start()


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

    def deposit(count):
        status, receipt = mesh.at_lab(0, "/v1/deposits?name=run.mgf", entry("PEPTIDEWWK", 650.5 + count / 1e5))
        if status == 201 and count % 100 == 0:
            mesh.at_lab(0, f"/v1/deposits/{receipt['deposit']}", method="DELETE")

    is_over, snapshot = threading.Event(), Path(leader["data_dir"]) / "snapshot"
    at_rate(33, deposit, is_over)
    at_rate(FILLER_PER_S / len(callers), lambda _: one_more(callers), is_over)
    until("the leader has a snapshot", snapshot.exists)
    time.sleep(1)
    size = snapshot.stat().st_size
    print(f"the snapshot has {size / 1e6:.0f} MB, which take {size / BYTES_PER_S:.0f} s on the replica's link", flush=True)
    mesh.restart(away)

    def applied(node):
        return int((re.search(r"^spectramesh_directory_applied (\d+)", page(node, "/metrics"), re.M) or [0, 0])[1])

    def seconds_until_caught_up(patience):
        began, before = time.monotonic(), 0
        while (waited := time.monotonic() - began) < patience:
            ahead, own, is_well = applied(leader), applied(away), bool(page(away, "/healthz"))
            if is_well and ahead - own < 1000:
                return round(waited, 1)
            if own > before + 1000:
                print(f" after {waited:.0f} s it has a snapshot, and is {ahead - own} entries behind; /healthz says {200 if is_well else 503}", flush=True)
            before = own
            time.sleep(0.3)

    at_first = applied(leader)
    under_load = seconds_until_caught_up(PATIENCE)
    if under_load and applied(leader) - at_first < (under_load - 1) * FILLER_PER_S * 0.6:
        unstaged("the load did not last")
    print(f"under load it has caught up after: {under_load or 'never'}; it has been sent {inlet.carried / size:.1f} times the snapshot", flush=True)
    is_over.set()
    if not under_load:
        print("control, once the load has stopped:", quiet := seconds_until_caught_up(PATIENCE * 0.7))
        if not quiet:
            unstaged("the replica does not come back to a quiet directory either")
sys.exit(not under_load)
