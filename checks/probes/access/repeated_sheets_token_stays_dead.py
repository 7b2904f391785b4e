"""directory.md, on restores: "Repeat `add-researchers` with the same file of tokens, and those work again."

After the backup bo is added alone, and a sheet with --replace later renews his token. After a restore both commands are repeated in their order. The token
in the sheet's file, which bo holds, must work, or else the sheet must fail and name him. With `control` bo was added before the backup."""
import csv
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

CONTROL = "control" in sys.argv
with founded(OperatedMesh) as mesh:
    if not CONTROL:
        mesh.back_up()
    mesh.admin("add-researcher", "bo")
    if CONTROL:
        mesh.back_up()
    (mesh.folder / "people.csv").write_text("name\nbo\n")
    mesh.admin(*(sheet := ["add-researchers", "people.csv", "--tokens", "tokens.csv", "--replace"]))
    token = next(csv.DictReader((mesh.folder / "tokens.csv").read_text().splitlines()))["token"]
    works = lambda: all(mesh.search([1], gateway, token)[0] in ("complete", "partial") for gateway in (0, 1))
    until("the token works", works)
    mesh.restore_directory()
    time.sleep(4)
    if not CONTROL:
        mesh.admin("add-researcher", "bo", "--replace")
    done = mesh.run("admin", *sheet)
    does_work = within(12, works)
    print(f"the sheet exits with {done.returncode}: {done.stdout}{done.stderr}its token works: {does_work}")
    sys.exit(not (done.returncode == 0 if does_work else done.returncode == 1 and "(bo)" in done.stderr and not CONTROL))
