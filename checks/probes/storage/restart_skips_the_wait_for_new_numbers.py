"""SAVE-4: "A number in a receipt or an answer never changes its content, unless the curator accepts a loss or settles a dispute."
withdrawal.md: "new numbers wait for 5 s after a restore. Start the gateways before the lab".

The scene of JN10. Both gateways have seen deposit 2. The lab's whole machine and the directory go back to a backup. The gateways and aggregators are stopped
meanwhile, keep their disks, and run again for 6 s before the lab starts. A script keeps sending the next file, which must not get number 2.
With `directory` they keep running, and the restored replicas restart once. With `control` they keep running, and nothing restarts."""
import shutil
import sys
import time
from pathlib import Path

from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, config, paused
from checks.harness.scene import end_node, staged, start, stop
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
    with paused(*replicas, lab):
        back_up(mesh, [*replicas, lab])
        copy_folder(keys, mesh.folder / "image")
    need("deposit 2", (first := until("a receipt", lambda: send(2)))["deposit"] == 2)
    await_count(mesh, "lab-0000", 2)
    time.sleep(11)
    tiers = [] if {"control", "directory"} & set(sys.argv) else mesh.nodes("gateway") + mesh.nodes("aggregator")
    stop(mesh, *replicas, lab)
    for node in tiers:
        end_node(node)
    shutil.rmtree(keys)
    copy_folder(mesh.folder / "image", keys)
    go_back(mesh, [*replicas, lab])

    def bring_up(nodes):
        for node in nodes:
            start(mesh, node)
        all_well(replicas)
        time.sleep(6)

    bring_up(replicas + tiers)
    if "directory" in sys.argv:
        stop(mesh, *replicas)
        bring_up(replicas)
    start(mesh, lab)
    second = within(15, lambda: send(3), pause=0.1)
    print("before the restore:", first["deposit"], first["digest"], "\nafter it, with no loss accepted:", second and (second["deposit"], second["digest"]))
    until("the gateways have remembered deposit 2", lambda: mesh.ask("AEFVEVTK")[1]["missing"] == {"lab-0000": "damaged"})
sys.exit(bool(second) and second["deposit"] == 2)
