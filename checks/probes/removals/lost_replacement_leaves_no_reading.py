"""W241. A run that had a receipt, and that no curator withdrew, must keep a reading.

A run is replaced. The directory then goes back to before that, and the lab's disk loses the replacement's file and its line in the ledger.
The curator accepts that loss. The run must still be searched, by its first reading, whose file no fault has touched.
With `control` the second deposit is another file, and no replacement."""
import sys
import time
from pathlib import Path

from checks.harness.curating import deposit, searched
from checks.harness.nodes import all_well, health, paused
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.users import await_count, listed
from checks.harness.verdict import need, until, within
from checks.probes.kits.old_disks import back_up, go_back

with staged("--labs", 1) as mesh:
    lab, *replicas = nodes = mesh.nodes("lab") + mesh.nodes("directory")
    need("the run", deposit(mesh, 20))
    with paused(*replicas):
        time.sleep(0.3)
        back_up(mesh, replicas)
    (other := mesh.folder / "other.mgf").write_text(library([99]))
    need("deposit 2", mesh.run("deposit", other, "--lab", "lab-0000").returncode == 0 if "control" in sys.argv else deposit(mesh, 30, "--replace=1"))
    await_count(mesh, "lab-0000", 2)
    second = until("both are listed", lambda: listed(mesh))[1]["digest"]
    time.sleep(3)
    stop(mesh, *nodes)
    go_back(mesh, replicas)
    Path(lab["data_dir"], "log", f"{second}.deposit").unlink()
    ledger = Path(lab["data_dir"], "ledger")
    ledger.write_text("".join(line for line in ledger.read_text().splitlines(keepends=True) if second not in line))
    for node in nodes:
        start(mesh, node)
    all_well(replicas)
    until("the lab is damaged", lambda: "damaged" in health(lab)[1])
    until("the lab goes on", lambda: mesh.at_lab(0, "/v1/losses", method="DELETE") and health(lab)[0] == 200)
    print("the run has hits in the deposits", found := within(10, lambda: searched(mesh)))
sys.exit(not found)
