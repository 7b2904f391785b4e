"""The directory and a lab both go back to a backup, so number 2 is given again. A gateway that is cut off from the directory
remembers that the OLD deposit 2 was withdrawn, and its catch-up hint makes the lab retire the NEW, acknowledged one for good.
With the argument `no-cut` no gateway is cut off, and researchers merely go on searching during the restore."""
import shutil, sys, tempfile, time
from pathlib import Path

from checks.harness.faults import part
from checks.harness.folders import copy_folder
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import until
from checks.probes.kits.accepting import keep_accepting_losses

import threading

is_cut = "no-cut" not in sys.argv
with staged("--labs", 1, "--network-faults") as mesh, tempfile.TemporaryDirectory() as backups:
    keep_accepting_losses(mesh)
    [lab], replicas = mesh.nodes("lab"), mesh.nodes("directory")
    assert mesh.deposit(0, entry("AEFVEVTK")) == 201
    for node in (lab, replicas[0]):
        copy_folder(node["data_dir"], Path(backups, node["role"]))
    assert mesh.deposit(0, entry("LVNELTEFAK")) == 201
    assert mesh.at_lab(0, "/v1/deposits/2", method="DELETE")[0] == 200
    until("the withdrawal is seen", lambda: mesh.ask("AEFVEVTK")[1].get("retired"))
    time.sleep(2)

    def cut(*pairs):
        part(mesh, *pairs)

    far, names = [mesh.nodes("gateway")[1]["name"]], [replica["name"] for replica in replicas]
    if is_cut:
        cut((far, ["*"]))
    else:
        threading.Thread(target=lambda: [(mesh.ask("AEFVEVTK"), time.sleep(0.05)) for _ in range(300)], daemon=True).start()
    time.sleep(1)
    for node in [lab, *replicas]:
        mesh.kill(node)
    time.sleep(1)
    for node in [*replicas, lab]:
        shutil.rmtree(node["data_dir"])
        copy_folder(Path(backups, node["role"]), node["data_dir"])
        mesh.restart(node)
    time.sleep(12)
    print("a new file gets", receipt := mesh.at_lab(0, "/v1/deposits?name=new.mgf", entry("PEPTIDEWWK")))
    time.sleep(4)
    print("it is searched:", mesh.ask("PEPTIDEWWK"))
    if is_cut:
        cut((far, names))  # The gateway reaches its aggregators a few seconds before the directory.
        time.sleep(10)
        cut()
    time.sleep(12)
    print("with every node healthy:", found := mesh.ask("PEPTIDEWWK"))
    print("the lab lists", mesh.at_lab(0, "/v1/deposits")[1])
    print("sending the file again gets", mesh.at_lab(0, "/v1/deposits?name=new.mgf", entry("PEPTIDEWWK")))
sys.exit(not found[0])
