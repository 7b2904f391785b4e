"""SAVE-5: "`lab deposits` names each lost file." withdrawal.md: the list shows `(name unknown)` only "if the private key is lost together with the disk".

A lab of one node backs up its whole folder, deposits another file, and loses its machine. It restores the folder "with the old keys" and joins, as
operating.md says. With `control`, it starts on the restored folder without a new key."""
import shutil
import sys

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    def listing():
        return mesh.run("lab", "deposits", "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"]).stdout

    mesh.join("hill")
    mesh.deposit("hill", 1)
    home, backup = mesh.folder / "hill", mesh.folder / "backup"
    copy_folder(home, backup, ignore=shutil.ignore_patterns("index", "drafts"))
    mesh.deposit("hill", 2)
    mesh.stop("hill")
    shutil.rmtree(home)
    copy_folder(backup, home)
    if "control" not in sys.argv:
        mesh.invite("hill", replace=True)
        need("the machine joins", mesh.try_to_join("hill").returncode == 0)
    mesh.start("hill")
    until("the loss is reported", lambda: "AGAIN" in listing())
    is_named = within(10, lambda: "run-2.mgf" in listing())
    print(listing())
    sys.exit(not is_named)
