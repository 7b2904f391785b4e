"""REMOVE-4: "Every removal outlasts any restore that leaves one record of it."

After the directory's backup, a researcher joins a group, and a lab is reinstated. The administrator's folder is backed up. Then the researcher
is removed, and the lab suspended, each with exit 0. Both backups are restored, and all that `admin log` has is repeated, as directory.md says.
`control` leaves the administrator's folder alone. `--skip` does too, and leaves out the removals, whose repetition "matters only if" no node heard.
Afterwards, `--lift` must end both removals, but not in a grant that fails for a misspelt name (W293)."""
import json
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    for number, lab in enumerate(("hill", "lake"), 1):
        mesh.join(lab)
        mesh.deposit(lab, number)
    for words in (["allow", "--group", "consortium"], ["block", "--everyone"]):
        need("a policy", mesh.run("policy", *words, "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"]).returncode == 0)
    mesh.admin("suspend-lab", "lake")
    mesh.back_up()
    acts = mesh.admin_folder / "acts.jsonl"
    earlier = len(acts.read_text().splitlines())
    mesh.admin("add-to-group", "consortium", "ada")
    mesh.admin("reinstate-lab", "lake")
    copy_folder(mesh.admin_folder, mesh.folder / "later/admin")
    mesh.admin("remove-from-group", "consortium", "ada")
    mesh.admin("suspend-lab", "lake")

    mesh.restore_directory()
    if len(sys.argv) == 1:
        mesh.restore_admin_folder("later")
    until("the mesh is well", lambda: mesh.run("status").returncode == 0)
    need("the removals have outlasted the restore", mesh.search([1, 2])[2] == {1: [], 2: []})
    for act in map(json.loads, acts.read_text().splitlines()[earlier:]):
        if act.get("outcome") and not ("--skip" in sys.argv and act["command"][0] in ("remove-from-group", "suspend-lab")):
            done = mesh.run("admin", *act["command"])
            print(act["command"], done.returncode, done.stdout.strip(), done.stderr.strip())
    time.sleep(11)
    print(answer := mesh.search([1, 2]))
    if any(answer[2].values()):
        sys.exit(1)
    mesh.run("admin", "add-to-group", "consortium", "ada", "misspelt", "--lift")
    if mesh.run("admin", "add-to-group", "consortium", "ada").returncode == 0:
        print("a grant that failed has lifted the removal")
        sys.exit(1)
    mesh.admin("add-to-group", "consortium", "ada", "--lift")
    mesh.admin("reinstate-lab", "lake", "--lift")
    sys.exit(not within(12, lambda: all(mesh.search([1, 2])[2].values())))
