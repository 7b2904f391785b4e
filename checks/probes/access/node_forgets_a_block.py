""""A blocked researcher gets nothing." "A node that comes back with an old or empty disk catches up before it votes or answers."

A researcher is blocked. One node then comes back without the block, reaches the directory, and reaches no peer. It must give that researcher no hit.
It may refuse to start, or to answer. With `control` the node keeps its disk, or hears of the block, and must answer another researcher."""
import shutil
import sys
import time
from pathlib import Path

from checks.harness.folders import copy_folder
from checks.harness.nodes import config
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, unstaged, until, within

CONTROL, CHOSEN = "control" in sys.argv, set(sys.argv[1:]) - {"control"}
sys.excepthook = lambda *error: unstaged(repr(error[1]))


def play(scene, size):
    with staged("--labs", 1, "--lab-replicas", size, "--guarded") as mesh:
        node, *peers = mesh.nodes("lab")
        data, policy = Path(node["data_dir"]), Path(config(node)["net"]["certificate"]).with_name("policy.toml")
        gets_hit = lambda who: (reply := mesh.search([spectrum_of(peptide_number(1))], who))[0] == 200 and bool(reply[1]["results"][0]["hits"])
        until("a deposit is taken", lambda: mesh.deposit(0, library([1]).encode()) == 201)
        until("the lab has a policy", lambda: mesh.run("policy", "budget", 5000, "--lab", "lab-0000").returncode == 0)
        until("the researcher gets the hit", lambda: gets_hit(0))
        time.sleep(2)
        copy_folder(data, mesh.folder / "backup"), shutil.copy(policy, mesh.folder / "policy.backup")
        if is_down := scene == "was_down" and not CONTROL:
            stop(mesh, node)
        status = mesh.run("policy", "block", mesh.layout["researchers"][0]["name"], "--lab", "lab-0000").returncode
        need(f"the block is saved, and not {status}", status == 3 * is_down)
        until("the block is in force", lambda: gets_hit(1) and not gets_hit(0))
        time.sleep(5)
        stop(mesh, node, *peers)
        if scene.startswith("machine_is_restored") and not CONTROL:
            shutil.rmtree(data), copy_folder(mesh.folder / "backup", data), shutil.copy(mesh.folder / "policy.backup", policy)
        if scene == "only_the_keys_are_left" and not CONTROL:
            shutil.rmtree(data), policy.unlink()
        start(mesh, node)
        within(15, lambda: mesh.deposit(0, library([1]).encode()) == 201 if size == 1 else gets_hit(1))
        leaks = sum(gets_hit(0) for _ in range(15) if not time.sleep(1))
        need("another researcher is served", not CONTROL or gets_hit(1))
        return leaks and f"`policy block` exited with {status}, and {leaks} of 15 answers had the hit"


SCENES = {"machine_is_restored": 1, "machine_is_restored_in_a_lab_of_three": 3, "only_the_keys_are_left": 1, "was_down": 2}
faults = {}
for scene in filter(lambda it: it in (CHOSEN or SCENES), SCENES):
    faults[scene] = play(scene, SCENES[scene])
    print(f"{scene}: {faults[scene] or 'holds'}", flush=True)
sys.exit(any(faults.values()))
