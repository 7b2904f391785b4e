"""deposits.md: a node locks "`log/` and `index/`, wherever a link or a mount puts them". OPS-8: "`status` exits 2 if any node is in trouble."

`log/` is moved to another file system (/dev/shm here), and linked. The lab must take deposits, or else not pass for well.
With `control` it is linked within one file system."""
import os
import shutil
import sys
import tempfile
from pathlib import Path

from checks.harness.nodes import is_well
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, until, within

with tempfile.TemporaryDirectory(dir=None if "control" in sys.argv else "/dev/shm") as disk, staged("--labs", 1) as mesh:
    (lab,) = mesh.nodes("lab")
    need("two file systems", "control" in sys.argv or os.stat(disk).st_dev != os.stat(lab["data_dir"]).st_dev)
    until("a deposit", lambda: mesh.deposit(0, library([1]).encode()) == 201)
    stop(mesh, lab)
    (log := Path(lab["data_dir"], "log")).symlink_to(shutil.move(log, disk))
    start(mesh, lab)
    within(15, lambda: is_well(lab))
    status, reply = mesh.at_lab(0, "/v1/deposits?name=b.mgf", library([2]).encode())
    seems_well = is_well(lab) and within(8, lambda: mesh.run("status").returncode == 0)
    print(f"a deposit gets {status} {(reply or {}).get('detail', '')}. /healthz and `status` call the lab well: {seems_well}")
sys.exit(status != 201 and seems_well)
