"""TC8. `--replace` "drops labels only if it is given the deposit's number" (UNID-5).

A labelled run is deposit 1 at a lab of three. Another deposit follows. One bit in the head of the first one's file in `log/` flips at the first node,
and the two other copies stay whole. The curator sends the run with `--keep-unidentified --replace` and forgets the table.
The lab must refuse that, and keep the labels.

With `control`, no bit flips. With `lost`, the file is deleted."""
import sys
import time
from pathlib import Path

from checks.harness.curating import command, deposit, searched
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.verdict import need, until

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    def copies():
        return [file for node in mesh.nodes("lab") for file in Path(node["data_dir"], "log").glob("*.deposit")]

    need("the deposit", deposit(mesh, 20))
    until("three copies", lambda: len(copies()) == 3)
    need("it is searched", searched(mesh) == [1])
    file = copies()[0]
    (other := mesh.folder / "other.mgf").write_text(library(range(101, 121)))
    need("a later deposit", command(mesh, "deposit", other))
    if "lost" in sys.argv:
        file.unlink()
    elif "control" not in sys.argv:
        content = bytearray(file.read_bytes())
        content[20] ^= 1
        file.write_bytes(content)
    command(mesh, "deposit", mesh.folder / "run.mgf", "--keep-unidentified", "--replace")
    time.sleep(12)
    print("its labels are found in the deposits", found := searched(mesh), "and", len(list(mesh.folder.rglob(file.name))), "copies of its file are left")
sys.exit(found != [1])
