"""P39. After a restore: "Repeat every `spectramesh admin` command given since the backup, apart from `invite`."

A lab and the directory go back to their backups, and the administrator accepts the loss of one deposit. The curator later withdraws another.
Both go back once more, and the administrator repeats the commands in the log. With `control`, `accept-loss` is not repeated.
"""

import json
import shutil
import sys

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    def everywhere(part, value):
        until(f"{part} is {value}", lambda: all(mesh.search([1], gateway)[1].get(part) == {"hill": value} for gateway in (0, 1)))

    def restore():
        mesh.stop("hill")
        shutil.rmtree(mesh.folder / "hill/data")
        copy_folder(mesh.folder / "backup/hill", mesh.folder / "hill/data")
        mesh.restore_directory()
        mesh.start("hill")
        everywhere("missing", "damaged")

    mesh.join("hill")
    digest = mesh.deposit("hill", 1)["digest"]
    mesh.stop("hill")
    mesh.back_up()
    copy_folder(mesh.folder / "hill/data", mesh.folder / "backup/hill")
    before = len(json.loads(mesh.admin("log", "--json"))["acts"])
    mesh.start("hill")
    mesh.deposit("hill", 2)
    everywhere("covered", 2)
    restore()
    print(mesh.admin("accept-loss", "hill"))
    everywhere("covered", 1)

    need("deposit 1 is withdrawn", mesh.at_lab("hill", f"/v1/files/{digest}", method="DELETE")[0] == 200)
    everywhere("retired", [1])
    restore()
    for act in json.loads(mesh.admin("log", "--json"))["acts"][before:] if "control" not in sys.argv else ():
        done = mesh.run("admin", *act["command"])
        print("repeated", act["command"], "which exits with", done.returncode, done.stdout, done.stderr)
    is_revived = within(12, lambda: mesh.search([1])[2].get(1))
    print(mesh.search([1]))
    sys.exit(bool(is_revived))
