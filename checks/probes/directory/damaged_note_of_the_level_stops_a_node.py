"""A replica with a damaged disk catches up by itself. One bit of its file `level` has flipped, so that 16 reads as 56.
With `control` the file is whole."""
import sys
from pathlib import Path

from checks.harness.nodes import is_well, metric
from checks.harness.scene import crash, staged, start
from checks.harness.verdict import until, within

with staged("--labs", 1) as mesh:
    replica = mesh.nodes("directory")[1]
    until("it is at level 16", lambda: metric(replica, "level") >= 16)
    crash(mesh, replica)
    if "control" not in sys.argv:
        (Path(replica["data_dir"]) / "level").write_text("56\n")
    start(mesh, replica)
    is_back = within(20, lambda: is_well(replica))
    print(f"the replica serves again: {is_back}")
sys.exit(not is_back)
