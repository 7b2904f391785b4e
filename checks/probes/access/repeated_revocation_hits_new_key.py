"""After a restore, directory.md says: "Repeat every `spectramesh admin` command given since the backup, apart from `invite`", and removals.md
that a removal names what it removes by identity. But `revoke-certificate NAME`, which operating.md prescribes for a stolen key, covers whatever
has that name by then. So repeating it revokes the node's NEW certificate, for good: a healthy node is shut out by the documented procedure.
The procedure now repeats it by serial number, and so does this probe."""
import shutil, sys, time
from pathlib import Path

from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, config_path, health, is_well
from checks.harness.scene import crash, staged, start
from checks.harness.users import admin
from checks.harness.verdict import unstaged, within

with staged("--labs", 1) as mesh:
    replicas, backup = mesh.nodes("directory"), mesh.folder / "backup"
    all_well(replicas)
    copy_folder(replicas[0]["data_dir"], backup)

    # "Replacing a replica for good", to the letter.
    old = replicas[2]
    print(said := admin(mesh.folder, "revoke-certificate", old["name"]).stdout.strip())
    # directory.md: "Repeat `revoke-certificate` with the serial numbers that it printed."
    since_the_backup = [("revoke-certificate", line.split()[-1].rstrip(".")) for line in said.splitlines()]
    if not since_the_backup:
        unstaged("the command printed no serial number")
    crash(mesh, old)
    keys = mesh.folder / "new-keys"
    admin(mesh.folder, "certify", "directory", old["name"], "--out", keys)
    config = config_path(old)
    config.write_text(config.read_text().replace(str(config.with_name("node.")), str(keys / "node.")))
    shutil.rmtree(old["data_dir"])
    start(mesh, old)
    all_well(replicas)

    # "Restoring a backup", to the letter.
    for node in replicas:
        crash(mesh, node)
        shutil.rmtree(node["data_dir"])
        copy_folder(backup, node["data_dir"])
    for node in replicas:
        start(mesh, node)
    all_well(replicas)
    time.sleep(5)
    if not is_well(old):
        unstaged("the new replica is not well after the restore")
    print("control: the new replica serves after the restore")
    for command in since_the_backup:
        print("repeated:", admin(mesh.folder, *command).stdout.strip().replace("\n", " "))
    time.sleep(10)
    is_in = within(15, lambda: is_well(old))
    print("the new replica's /healthz:", health(old, timeout=2))
sys.exit(not is_in)
