"""withdrawal.md: while a lab is `damaged`, "the lost numbers go to no other file". SAVE-4: a number in a receipt never changes its content.

A lone lab goes back with the directory and loses deposit 2. The loss is on record, and nobody accepts it. Another file is sent, and is refused with 503.
Then the lab and the directory lose power. The refused file must not get number 2, and the lab's later disk must still mend the loss.
With `control` there is no power cut."""
import shutil
import signal
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, unstaged, until, within

sys.excepthook = lambda *error: unstaged(repr(error[1]))
with founded(OperatedMesh) as mesh:
    def put_back(copy):
        mesh.stop("hill")
        shutil.rmtree(mesh.folder / "hill/data")
        copy_folder(mesh.folder / copy, mesh.folder / "hill/data")

    rows = lambda: {row["deposit"]: row["name"] for row in (mesh.at_lab("hill", "/v1/deposits")[1] or {}).get("deposits", [])}
    mesh.join("hill")
    mesh.deposit("hill", 1)
    time.sleep(2)
    mesh.back_up()
    copy_folder(mesh.folder / "hill/data", mesh.folder / "old")
    need("file 2 has a receipt for number 2", mesh.deposit("hill", 2)["deposit"] == 2)
    time.sleep(11)
    copy_folder(mesh.folder / "hill/data", mesh.folder / "new")
    put_back("old")
    mesh.restore_directory()
    mesh.start("hill")
    until("the loss is on record", lambda: all(mesh.search([1], it)[1].get("missing") == {"hill": "damaged"} for it in (0, 1)) and mesh.health("hill") == 503)
    status, refusal = mesh.try_to_deposit("hill", 3)
    need("another file is refused", status == 503 and "--accept-loss" in str(refusal))
    if "control" not in sys.argv:
        mesh.stop("hill", *mesh.replicas, how=signal.SIGKILL)
        mesh.start("hill", *mesh.replicas)
        mesh.until_healthy(*mesh.replicas)
    is_given_away = within(15, lambda: 2 in rows())
    print("with the loss not accepted, the lab lists", rows())
    put_back("new")
    mesh.start("hill")
    is_mended = within(30, lambda: mesh.search([2])[::2] == ("complete", {2: [("hill", 2)]}))
    print("on its later disk it lists", rows(), "and the answer is", mesh.search([1, 2, 3]))
sys.exit(is_given_away or not is_mended)
