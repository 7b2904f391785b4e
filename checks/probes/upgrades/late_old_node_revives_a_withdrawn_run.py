"""U90. REMOVE-3, SAVE-3, U75 again. At level 16 a run is deposited and withdrawn. One of the lab's two nodes is then set up again with 0.3.0, on an empty disk.
The table gains a column, which changes no entry. The run must not come back. With `control` that node has the new binary."""
import os
import shutil
import sys
import time

from checks.harness.curating import command, deposit, searched
from checks.harness.machine import BINARY
from checks.harness.nodes import until_healthy, url
from checks.harness.scene import end_node, staged, start
from checks.harness.verdict import need

with staged("--labs", 1, "--lab-replicas", 2) as mesh:
    need("it is saved and withdrawn", deposit(mesh, 30) and command(mesh, "withdraw", 1, "--yes"))
    end_node(node := mesh.nodes("lab")[1])
    shutil.rmtree(node["data_dir"])
    node["argv"][0] = BINARY if "control" in sys.argv else os.environ["SPECTRAMESH_OLD"]
    start(mesh, node), until_healthy(node), time.sleep(3)
    (table := mesh.folder / "30.tsv").write_text(table.read_text().replace("\n", "\tnote\n"))
    command(mesh, "deposit", mesh.folder / "run.mgf", "--identifications", table, "--prefiltered", "--url", url(node))
    print("searched in", found := searched(mesh))
sys.exit(bool(found))
