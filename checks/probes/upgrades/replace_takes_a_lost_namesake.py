"""A withdrawal never hits another file.

The release in SPECTRAMESH_OLD deposits run A. After the upgrade the lab loses its disk. Another run of the same file name is sent with A's number in
--replace, and with no --yes. A must not be withdrawn. With `control` the names differ."""
import os
import shutil
import sys
import tempfile

from checks.harness.machine import BINARY
from checks.harness.scene import raise_level, staged, start, stop
from checks.harness.users import listed
from checks.harness.verdict import need, until
from checks.probes.kits.converted_runs import deposit

need("SPECTRAMESH_OLD names the binary of 0.2.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
with tempfile.TemporaryDirectory() as scratch:
    with staged("--labs", 1, folder=scratch, binary=OLD) as mesh:
        need("0.2.0 takes the run", deposit(mesh, OLD, 0, "qc.mgf").returncode == 0)
    with staged(folder=scratch) as mesh:
        raise_level(mesh)
        stop(mesh, lab := mesh.node("lab-0000"))
        shutil.rmtree(lab["data_dir"])
        start(mesh, lab)
        until("the lab asks for its file", lambda: any("restore" in row for row in listed(mesh)))
        done = deposit(mesh, BINARY, 1, "other.mgf" if "control" in sys.argv else "qc.mgf", "--replace=1")
        print(f"it exits with {done.returncode}: {done.stdout}{done.stderr}")
        sys.exit(until("the lab lists its deposits", lambda: listed(mesh))[0]["withdrawn"])
