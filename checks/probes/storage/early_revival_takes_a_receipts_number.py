"""SAVE-4: "A number in a receipt or an answer never changes its content, unless the curator accepts a loss or settles a dispute."

The scene of JN10, at level 18. Deposit 1 is withdrawn. Both gateways have seen deposit 2, and run on. The lab's whole machine and the directory go back to
a backup from before that one. A script keeps sending file 1 with `revive=1`. It must not get number 2. With `control` it sends a new file."""
import shutil
import sys
import time
from pathlib import Path

from checks.harness.client import call_as_seen
from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, config, paused
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.users import await_count
from checks.harness.verdict import need, until, within
from checks.probes.kits.old_disks import back_up, go_back

with staged("--labs", 1) as mesh:
    replicas, [lab] = mesh.nodes("directory"), mesh.nodes("lab")
    keys = Path(config(lab)["net"]["certificate"]).parent
    send = lambda file: (reply := mesh.at_lab(0, "/v1/deposits?name=run.mgf", library([file]).encode()))[0] in (200, 201) and reply[1]
    until("a receipt", lambda: send(1))
    await_count(mesh, "lab-0000", 1)
    until("its withdrawal", lambda: mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200)
    with paused(*replicas, lab):
        back_up(mesh, [*replicas, lab])
        copy_folder(keys, mesh.folder / "image")
    need("deposit 2", (first := until("a receipt", lambda: send(2)))["deposit"] == 2)
    await_count(mesh, "lab-0000", 2)
    time.sleep(11)
    stop(mesh, *replicas, lab)
    shutil.rmtree(keys)
    copy_folder(mesh.folder / "image", keys)
    go_back(mesh, [*replicas, lab])
    for node in replicas:
        start(mesh, node)
    all_well(replicas)
    time.sleep(6)
    start(mesh, lab)

    def revive():
        about = mesh.layout["labs"][0]
        status, receipt = call_as_seen(about["deposit_url"] + "/v1/deposits?name=run.mgf&revive=1", about["token"], library([1]).encode())
        return status in (200, 201) and receipt

    second = within(15, lambda: send(3) if "control" in sys.argv else revive(), pause=0.1)
    print("before the restore:", first["deposit"], first["digest"], "\nafter it, with no loss accepted:", second and (second["deposit"], second["digest"]))
    until("the gateways have remembered deposit 2", lambda: mesh.ask("AEFVEVTK")[1]["missing"] == {"lab-0000": "damaged"})
sys.exit(bool(second) and second["deposit"] == 2)
