"""G9. REMOVE-1: "After a confirmed withdrawal, hits and counts stop within 10 s." K12: no withdrawal is confirmed while its replacement is searched.

A run is replaced. The lab goes back together with the directory, and is `damaged`. Its curator withdraws the run, which it lists as deposit 1.
As the lab advises, it is then started on a later copy of its `data_dir`. With `control`, deposit 2 is another file, and no replacement."""
import shutil
import sys
import time

from checks.harness.curating import command, deposit, searched
from checks.harness.folders import copy_folder
from checks.harness.nodes import paused
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import need, until
from checks.probes.kits.old_disks import back_up, go_back

with staged("--labs", 1) as mesh:
    lab, *replicas = nodes = mesh.nodes("lab") + mesh.nodes("directory")
    need("the run", deposit(mesh, 20))
    with paused(*nodes):
        time.sleep(0.3)
        back_up(mesh, nodes)
    need("deposit 2", mesh.deposit(0, library([99]).encode()) == 201 if "control" in sys.argv else deposit(mesh, 30, "--replace=1"))
    time.sleep(3)
    stop(mesh, *nodes)
    copy_folder(lab["data_dir"], mesh.folder / "later")
    go_back(mesh, nodes)
    for node in nodes:
        start(mesh, node)
    until("the lab is damaged", lambda: mesh.ask("AEFVEVTK")[1]["missing"] == {"lab-0000": "damaged"})
    time.sleep(2)
    is_withdrawn = command(mesh, "withdraw", until("the list", lambda: listed(mesh))[0]["digest"], "--yes")
    need("the control's withdrawal", is_withdrawn or "control" not in sys.argv)

    stop(mesh, lab)
    shutil.rmtree(lab["data_dir"])
    copy_folder(mesh.folder / "later", lab["data_dir"])
    start(mesh, lab)
    time.sleep(11)
    print("a complete answer has the run in the deposits", found := searched(mesh))
    command(mesh, "lab", "deposits")
sys.exit(is_withdrawn and bool(found))
