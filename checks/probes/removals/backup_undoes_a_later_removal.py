"""removals.md: "a removal outlasts any restore that leaves one record of it". The directory begins again on empty disks, and a researcher is taken out of a
trusted group there. Then an older backup is restored. The gateway keeps running, and has the record."""
import shutil, sys, tempfile, time

from checks.harness.folders import copy_folder
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import until

with staged("--labs", 1, "--guarded") as mesh, tempfile.TemporaryDirectory() as backup:
    def admin(*words):
        until(f"admin {words} works", lambda: not mesh.run("admin", *words).returncode)

    def start_directory_on(folder):
        for replica in mesh.nodes("directory"):
            mesh.kill(replica)
        time.sleep(1)
        for replica in mesh.nodes("directory"):
            shutil.rmtree(replica["data_dir"])
            if folder:
                copy_folder(folder, replica["data_dir"])
            mesh.restart(replica)
        admin("groups")

    query = [{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, **PEAKS}]
    covers = lambda **options: "lab-0000" in mesh.search(query, 2, **options)[1].get("coverage", {}).get("covered", {})
    is_trusted = lambda: covers(precursor_da=100)
    until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
    admin("add-to-group", "core", "researcher-0002")
    until("the lab trusts the group", lambda: not mesh.run("policy", "trust", "--group", "core", "--lab", "lab-0000").returncode)
    until("the researcher is trusted", is_trusted)
    copy_folder(mesh.nodes("directory")[0]["data_dir"], backup, dirs_exist_ok=True)

    start_directory_on(None)
    researcher, old_token = mesh.layout["researchers"][2], mesh.token(2)
    researcher["token"] = until("a new token is given", lambda: mesh.run("admin", "add-researcher", "researcher-0002", "--group", "core").stdout.strip())
    until("the researcher is trusted again", is_trusted)
    admin("remove-from-group", "core", "researcher-0002")
    until("the removal is in force", lambda: covers() and not is_trusted())

    start_directory_on(backup)
    researcher["token"] = old_token
    until("the gateway has read the backup", covers)
    is_undone = is_trusted()
    print("after the restore, the former member of the group is trusted:", is_undone)
    admin("add-to-group", "core", "researcher-0002")
    time.sleep(2)
    can_return = is_trusted()
    print("after add-to-group, they are trusted:", can_return)
sys.exit(is_undone or not can_return)
