"""A lab that has left "stays away after a restore". A deposit with a receipt is saved.

A lab leaves. Its folder and the directory go back to backups from before that. After a power cut, the replicas and the lab start before the gateways and
aggregators, which remember the departure. The lab must give no receipt for a file that is then never searched. With `control` the others run throughout."""
import shutil
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, unstaged, until, within

OTHERS = [] if "control" in sys.argv else [f"{role}-{nth}" for role in ("regional", "leaf", "gateway") for nth in (0, 1)]
sys.excepthook = lambda *error: unstaged(repr(error[1]))
with founded(OperatedMesh) as mesh:
    mesh.join("hill"), mesh.deposit("hill", 1)
    # It returns once the keepers have their seats. A backup from before that knows none, as removals.md says.
    mesh.admin("raise-level")
    mesh.back_up(), copy_folder(mesh.folder / "hill", mesh.folder / "backup/hill")
    need("the lab leaves", mesh.at_lab("hill", "/v1/membership", method="DELETE")[0] == 200)
    time.sleep(5)
    mesh.stop("hill", *OTHERS)
    shutil.rmtree(mesh.folder / "hill"), copy_folder(mesh.folder / "backup/hill", mesh.folder / "hill")
    mesh.restore_directory()
    mesh.start("hill")
    has_receipt = within(15, lambda: mesh.try_to_deposit("hill", 2)[0] in (200, 201))
    mesh.start(*OTHERS)
    time.sleep(11)
    answer = until("an answer", lambda: (it := mesh.search([1, 2]))[0] in ("complete", "partial") and it)
    print(f"the lab gave a receipt: {has_receipt}. 11 s later the answer is {answer}, and a deposit gets {mesh.try_to_deposit('hill', 3)[0]}")
sys.exit(bool(has_receipt or any(answer[2].values())))
