"""design/directory.md: after a restore, "Repeat every `spectramesh admin` command given since the backup".
guide/operating.md, of `add-researchers`: "You can repeat the command". It must let no revoked person back in.

A sheet is added after the backup, and the directory is restored. Some form of `add-researchers` must then give its people working tokens again.
With `control`, the replicas restart on their own disks."""
import csv
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    def admitted():
        files = [path for path in (mesh.folder / "tokens.csv", mesh.folder / "new.csv") if path.exists()]
        rows = [row for path in files for row in csv.DictReader(path.read_text().splitlines())]
        return {row["name"] for row in rows if all(mesh.search([1], gateway, row["token"])[0] == "complete" for gateway in (0, 1))}

    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.back_up()
    (mesh.folder / "people.csv").write_text("name,groups\nbo,clinical\ncy,\ndi,\n")
    mesh.admin("add-researchers", "people.csv", "--tokens", "tokens.csv")
    until("the tokens work", lambda: admitted() == {"bo", "cy", "di"})
    mesh.admin("revoke-researcher", "di")
    time.sleep(10)

    if "control" in sys.argv[1:]:
        mesh.stop(*mesh.replicas)
        mesh.start(*mesh.replicas)
    else:
        mesh.restore_directory()
    until("the mesh is well again", lambda: mesh.run("status").returncode == 0)
    time.sleep(5)

    (mesh.folder / "rest.csv").write_text("name,groups\nbo,clinical\ncy,\n")
    tries = [(sheet, tokens, *flag) for tokens in ("tokens.csv", "new.csv") for flag in ((), ("--replace",), ("--skip-existing",))
             for sheet in ("people.csv", "rest.csv")]
    for sheet, tokens, *flag in tries:
        done = mesh.run("admin", "add-researchers", sheet, "--tokens", tokens, *flag)
        print(sheet, tokens, *flag, "->", done.returncode, " ".join((done.stdout + done.stderr).split())[:170])
        if done.returncode == 0 and within(10, lambda: admitted() >= {"bo", "cy"}):
            break
    print("who can search:", sorted(found := admitted()))
    sys.exit(found != {"bo", "cy"} or mesh.admin("groups") != "clinical: bo")
