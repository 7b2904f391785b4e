"""promises.md, 2: a query that starts 10 s after a deposit includes it; directory.md: "a restore may make answers partial, but never stale".
Two disks are lost while the third replica is paused or cut off, so the operator restores a backup and runs `admin recover --without 2`. If no record
has changed since the backup, the third is admitted when it wakes, though its log is longer. It then skips the entries that begin the new era, for
good, calls itself healthy, and a gateway that reads it gives `complete` answers without any later deposit."""
import os, shutil, signal, sys, time

from pathlib import Path
from checks.harness.faults import cuts, set_faults
from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, config_path, directory_metric, is_well, setting
from checks.harness.scene import crash, staged, start
from checks.harness.spectra import entry
from checks.harness.users import admin
from checks.harness.verdict import unstaged, until, within

with staged("--labs", 1, "--network-faults") as mesh:
    replicas, gateway, backup = mesh.nodes("directory"), mesh.nodes("gateway")[0], mesh.folder / "backup"
    save = lambda peptide: until("a deposit is saved", lambda: mesh.deposit(0, entry(peptide)) == 201)
    save("AEFVEVTK")
    time.sleep(1)
    copy_folder(replicas[0]["data_dir"], backup)
    for node in replicas:  # a rolling restart adds entries to the log, and changes no record
        crash(mesh, node)
        start(mesh, node)
        all_well(replicas)

    os.kill(replicas[2]["pid"], signal.SIGSTOP)
    try:
        for node in replicas[:2]:
            crash(mesh, node)
            shutil.rmtree(node["data_dir"])
            copy_folder(backup, node["data_dir"])
            start(mesh, node)
        until("the recovery is allowed", lambda: admin(mesh.folder, "recover", "--without", 2, "--accept-data-loss").returncode == 0)
        all_well(replicas[:2])
    finally:
        os.kill(replicas[2]["pid"], signal.SIGCONT)
    within(10, lambda: is_well(replicas[2]))
    save("PEPTIDEWWK")
    time.sleep(11)
    print("healthy:", [*map(is_well, replicas)], "entry:", [directory_metric(node, "applied") for node in replicas])

    settings, addresses = config_path(gateway).read_text(), [setting(node, "listen") for node in replicas]

    def answer_through(slot):
        """A gateway keeps to one replica, picked at random. This makes the choice for it."""
        crash(mesh, gateway)
        Path(gateway["data_dir"], "tree.json").unlink(missing_ok=True)
        set_faults(mesh, cuts([gateway], replicas[:slot] + replicas[slot + 1:]))
        text = settings
        for address in addresses:
            text = text.replace(f'"{address}"', f'"{addresses[slot]}"')
        config_path(gateway).write_text(text)
        start(mesh, gateway)
        within(8, lambda: mesh.ask("PEPTIDEWWK")[1]["covered"])
        found, coverage = mesh.ask("PEPTIDEWWK")
        print(f"a gateway that reads replica {slot} finds {found}, with {coverage}")
        return found, coverage

    if not answer_through(0)[0]:
        unstaged("the deposit is not found through a restored replica either")
    found, coverage = answer_through(2)
    is_stale = "lab-0000" in coverage["covered"] and not found
sys.exit(is_stale)
