"""A replica with a damaged disk catches up by itself. One bit has flipped in the last byte of its snapshot, at level 16.
With `control` the bit is in the middle."""
import sys
from pathlib import Path

from checks.harness.nodes import is_well, metric
from checks.harness.scene import crash, staged, start
from checks.harness.spectra import entry
from checks.harness.verdict import need, until, within

with staged("--labs", 1) as mesh:
    replica = mesh.nodes("directory")[1]
    snapshot = Path(replica["data_dir"]) / "snapshot"
    until("it is at level 16", lambda: metric(replica, "level") >= 16)
    until("a receipt", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
    before = snapshot.read_bytes() if snapshot.exists() else b""
    need("a withdrawal", mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] in (200, 202, 204))
    until("its name is erased by a new snapshot", lambda: snapshot.exists() and snapshot.read_bytes() != before, 90)
    crash(mesh, replica)
    damaged = bytearray(snapshot.read_bytes())
    damaged[len(damaged) // 2 if "control" in sys.argv else -1] ^= 0x40
    snapshot.write_bytes(damaged)
    start(mesh, replica)
    is_back = within(20, lambda: is_well(replica))
    print(f"the replica serves again: {is_back}")
sys.exit(not is_back)
