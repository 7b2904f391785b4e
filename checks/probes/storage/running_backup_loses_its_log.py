"""OPS-4: "To back a replica up, copy its `data_dir`, even while it runs."

The copy takes `snapshot` first and `log` last, and in between the replica saves a snapshot and shortens its log. The backup is then restored.
With CONTROL=1 the copy takes `log` first."""
import os, shutil, time
from concurrent.futures import ThreadPoolExecutor
from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import judge, need, until


def the_backup_has_what_came_before_it():
    with founded(OperatedMesh) as mesh:
        mesh.join("hill")
        mesh.deposit("hill", 1)
        data, backup = mesh.folder / "directory-0/data", mesh.folder / "backup/directory"
        withdraw = lambda number: need("a withdrawal", mesh.at_lab("hill", f"/v1/deposits/{number}", method="DELETE")[0] == 200)
        withdraw(1)
        until("there is a snapshot", (data / "snapshot").exists)
        time.sleep(1)
        new_token = mesh.admin("add-researcher", "bo")
        mesh.admin("add-to-group", "rivals", "ada")
        need("the block", mesh.at_lab("hill", "/v1/policy", b'{"groups": {"rivals": "blocked"}}', "PATCH")[0] == 200)
        with ThreadPoolExecutor(12) as pool:
            list(pool.map(lambda number: mesh.deposit("hill", number), range(2, 3600)))

        first, last = ("log", "snapshot") if os.environ.get("CONTROL") else ("snapshot", "log")
        backup.mkdir(parents=True)
        shutil.copy(data / first, backup)
        saved = (data / "snapshot").stat().st_ino
        withdraw(2)
        until("there is a new snapshot", lambda: (data / "snapshot").stat().st_ino != saved)
        time.sleep(3)
        copy_folder(data / "records", backup / "records")
        shutil.copy(data / last, backup)

        need("the token works, and the block", mesh.search([7], token=new_token)[2].get(7) and not mesh.search([7])[2][7])
        mesh.restore_directory()
        time.sleep(12)
        faults = [] if (new := mesh.search([7], token=new_token)[0]) != 401 else [f"a token from before the backup gets {new}"]
        if (answer := mesh.search([7]))[2].get(7):
            faults.append(f"a researcher who was put in a blocked group before the backup gets a hit: {answer}")
        return "; ".join(faults)


judge(the_backup_has_what_came_before_it)
