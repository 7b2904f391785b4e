"""`add-researchers` "lets no revoked person back". "Any old backup of the administrator's folder works."
A revoked token stays shut out. "A name belongs to one person for good."

`other_capitals`: the administrator's folder alone goes back, and the next sheet spells a revoked address with capitals.
`token_that_the_folder_lacks`: with such a folder, a token is revoked while the directory runs on empty disks, and then the directory's backup is found.
With `control` the folder stays in the first, and the disks are not emptied in the second."""
import csv
import shutil
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, unstaged, until, within

CONTROL, CHOSEN = "control" in sys.argv, set(sys.argv[1:]) - {"control"}
sys.excepthook = lambda *error: unstaged(repr(error[1]))


def other_capitals():
    with founded(OperatedMesh) as mesh:
        def add(name, tokens):
            (mesh.folder / "sheet.csv").write_text(f"email\n{name}\n")
            is_added = mesh.run("admin", "add-researchers", "sheet.csv", "--tokens", tokens, "--skip-existing").returncode == 0
            return [row["token"] for row in csv.DictReader((mesh.folder / tokens).open())] if is_added and (mesh.folder / tokens).exists() else []

        mesh.back_up()
        need("she is added", add("eve@hill.example", "first.csv"))
        mesh.admin("revoke-researcher", "eve@hill.example")
        CONTROL or mesh.restore_admin_folder()
        tokens = add("Eve@Hill.Example", "second.csv")
        if tokens and within(10, lambda: mesh.search([1], token=tokens[0])[0] in ("complete", "partial")):
            return "she has a token that works"
        return not add("fay@hill.example", "third.csv") and "nobody can be added"


def token_that_the_folder_lacks():
    with founded(OperatedMesh) as mesh:
        mesh.admin("add-researcher", "eve")
        mesh.back_up("earlier")
        token = mesh.admin("add-researcher", "eve", "--replace")
        until("the token works", lambda: mesh.search([1], token=token)[0] in ("complete", "partial"))
        mesh.back_up()
        mesh.restore_admin_folder("earlier")
        if not CONTROL:
            mesh.stop(*mesh.replicas)
            for replica in mesh.replicas:
                shutil.rmtree(mesh.folder / replica / "data")
            mesh.start(*mesh.replicas), mesh.until_healthy(*mesh.replicas)
        done = mesh.run("admin", "revoke-researcher", "eve")
        print("  revoke-researcher:", done.returncode, (done.stdout + done.stderr).strip())
        time.sleep(11)
        mesh.restore_directory()
        time.sleep(12)
        until("a good token works", lambda: mesh.search([1])[0] in ("complete", "partial"))
        return done.returncode == 0 and mesh.search([1], token=token)[0] in ("complete", "partial") and "the revoked token works again"


faults = {}
for scene in (other_capitals, token_that_the_folder_lacks):
    if not CHOSEN or scene.__name__ in CHOSEN:
        faults[scene] = scene()
        print(f"{scene.__name__}: {faults[scene] or 'holds'}", flush=True)
sys.exit(any(faults.values()))
