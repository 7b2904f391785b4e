""""A withdrawal never hits another file." "Never lose data that was confirmed as saved."

File A gets number 1. The lab and the directory go back to a backup, and file B gets number 1. The curator then withdraws A by the number on its receipt.
B must stay searched. A refusal is fine, so long as B can still be withdrawn by its digest. With `control` all is restarted, and nothing goes back."""
import os
import shutil
import signal
import sys
import time
from pathlib import Path

from checks.harness.folders import copy_folder
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import unstaged, until, within
from checks.probes.kits.accepting import keep_accepting_losses

CONTROL, CHOSEN = "control" in sys.argv, set(sys.argv[1:]) - {"control"}
sys.excepthook = lambda *error: unstaged(repr(error[1]))


def receipt(mesh, number):
    send = lambda: (reply := mesh.at_lab(0, "/v1/deposits?name=run.mgf", library([number]).encode()))[0] in (200, 201) and reply[1]
    return within(60, send, pause=0.02) or unstaged("no receipt")


def play(scene):
    with staged("--labs", 1) as mesh:
        keep_accepting_losses(mesh)
        core, gateways = mesh.nodes("directory") + mesh.nodes("lab"), mesh.nodes("gateway")
        going_back = core + gateways * (scene == "every_disk_goes_back")
        time.sleep(2)
        for node in going_back:
            copy_folder(node["data_dir"], mesh.folder / "backup" / node["name"])
        if scene == "gateways_cannot_save":  # A folder stands where the file belongs.
            for file in (Path(node["data_dir"], "histories") for node in gateways):
                file.unlink(missing_ok=True), (file / "in-the-way").mkdir(parents=True)
        first = receipt(mesh, 1)
        time.sleep(0 if scene == "power_cut_after_the_receipt" else 4)
        stopped = core if scene in ("gateways_are_paused", "gateways_are_well") else core + gateways
        stop(mesh, *stopped)
        for node in [] if CONTROL else going_back:
            shutil.rmtree(node["data_dir"]), copy_folder(mesh.folder / "backup" / node["name"], node["data_dir"])
        away = gateways if scene in ("gateways_are_paused", "gateways_start_last") else []
        try:
            for node in away if scene == "gateways_are_paused" else []:
                os.kill(node["pid"], signal.SIGSTOP)
            for node in stopped:
                node in away or start(mesh, node)
            # A lab that waits for the gateways before it takes a file is right too.
            took = within(20, lambda: mesh.deposit(0, library([2]).encode()) == 201, pause=0.02)
            time.sleep(0 if scene == "gateways_are_well" else 6)
            status = took and mesh.at_lab(0, f"/v1/deposits/{first['deposit']}", method="DELETE")[0]
        finally:
            for node in away:
                os.kill(node["pid"], signal.SIGCONT) if scene == "gateways_are_paused" else start(mesh, node)
        took or receipt(mesh, 2)
        second = until("the lab lists B", lambda: next((row for row in listed(mesh) if row["digest"] != first["digest"]), None))
        if second["withdrawn"]:
            again = mesh.at_lab(0, "/v1/deposits?name=run.mgf", library([2]).encode())[0]
            return f"DELETE of A's number {first['deposit']} got {status}, and withdrew B. Sent again, B gets {again}"
        if mesh.run("withdraw", second["digest"], "--yes", "--lab", "lab-0000").returncode:
            return "B cannot be withdrawn by its digest"


SCENES = ["gateways_are_well", "gateways_are_paused", "gateways_start_last", "every_disk_goes_back", "power_cut_after_the_receipt", "gateways_cannot_save"]
faults = {}
for scene in filter(lambda it: it in (CHOSEN or SCENES), SCENES):
    faults[scene] = play(scene)
    print(f"{scene}: {faults[scene] or 'holds'}", flush=True)
sys.exit(any(faults.values()))
