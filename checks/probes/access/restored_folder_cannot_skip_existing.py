"""P36. "Put any backup of the folder in its place ... An old backup will do", and "Pass `--skip-existing` to add only the others".

A sheet is added, the administrator's folder is restored from before that, and the sheet is repeated with one more row. `control` restores nothing.
"""

import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh

with founded(OperatedMesh) as mesh:
    def add(*names):
        (mesh.folder / "people.csv").write_text("\n".join(["name", *names, ""]))
        (mesh.folder / "tokens.csv").unlink(missing_ok=True)
        done = mesh.run("admin", "add-researchers", "people.csv", "--tokens", "tokens.csv", "--skip-existing")
        print(names, "exits with", done.returncode, done.stdout, done.stderr)

    mesh.back_up()
    add("bo", "mallory")
    mesh.admin("revoke-researcher", "mallory")
    if "control" not in sys.argv:
        mesh.restore_admin_folder()
    add("bo", "mallory", "newcomer")
    add("Mallory")
    print(listed := mesh.admin("researchers"))
    sys.exit("newcomer" not in listed or "Mallory" in listed)
