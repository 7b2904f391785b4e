"""directory.md: a restore whose log does not follow its snapshot waits for the operator, who must accept the loss with `admin recover`.

A backup's snapshot has one damaged byte. The replicas wait, and the first is then restarted. With CONTROL=1 it is not."""
import os, shutil, time
from concurrent.futures import ThreadPoolExecutor
from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import judge, need, until, within


def the_directory_still_waits():
    with founded(OperatedMesh) as mesh:
        mesh.join("hill")
        # The log keeps its last 5,000 entries. Deposits can share a publication, so each is sure of only one entry.
        with ThreadPoolExecutor(12) as pool:
            list(pool.map(lambda number: mesh.deposit("hill", number), range(1, 5200)))
        need("a withdrawal", mesh.at_lab("hill", "/v1/deposits/1", method="DELETE")[0] == 200)
        until("there is a snapshot", (mesh.folder / "directory-0/data/snapshot").exists)
        time.sleep(4)
        # A replica that has caught up by a snapshot has no spare entries. Nor has one after 25,000 entries, which takes longer.
        mesh.stop("directory-0")
        shutil.rmtree(mesh.folder / "directory-0/data")
        mesh.start("directory-0")
        mesh.until_healthy("directory-0")
        mesh.back_up()
        snapshot = mesh.folder / "backup/directory/snapshot"
        damaged = bytearray(snapshot.read_bytes())
        damaged[len(damaged) // 2] ^= 1
        snapshot.write_bytes(damaged)
        mesh.stop(*mesh.replicas)
        for replica in mesh.replicas:
            shutil.rmtree(mesh.folder / replica / "data")
            copy_folder(snapshot.parent, mesh.folder / replica / "data")
        mesh.start(*mesh.replicas)
        until("it waits for the operator", lambda: "does not follow its snapshot" in (mesh.folder / "directory-0.log").read_text(), 10)
        if not os.environ.get("CONTROL"):
            mesh.stop("directory-0")
            mesh.start("directory-0")
        if within(10, lambda: mesh.health("directory-0") == 200):
            time.sleep(6)
            return f"it serves without `admin recover`, and a token from before the backup gets {mesh.search([7])[0]}"
        mesh.admin("recover", "--accept-data-loss")
        mesh.until_healthy(*mesh.replicas)


judge(the_directory_still_waits)
