"""P58. SAVE-4: "A number in a receipt or an answer never changes its content." withdrawal.md: if a gateway had seen the lost deposits,
"the lost numbers go to no other file", and starting the lab "on a later copy of its `data_dir`" ends the loss.

The directory is restored, and a lab is restored from a current backup of `log/`, in which a withdrawn deposit leaves a gap. Both gateways run
throughout, and nobody sends a file. With `control`, nothing was withdrawn.
"""

import shutil
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    def renumbered():
        listed = until("the lab lists its deposits", lambda: (mesh.at_lab("hill", "/v1/deposits")[1] or {}).get("deposits"))
        return {receipts[one["digest"]]: one["deposit"] for one in listed if receipts[one["digest"]] != one["deposit"]}

    data, later = mesh.folder / "hill/data", mesh.folder / "later"
    mesh.join("hill")
    receipts = {mesh.deposit("hill", 1)["digest"]: 1}
    time.sleep(3)
    mesh.back_up()
    receipts |= {mesh.deposit("hill", number)["digest"]: number for number in (2, 3, 4)}
    if "control" not in sys.argv:
        need("deposit 2 is withdrawn", mesh.at_lab("hill", "/v1/deposits/2", method="DELETE")[0] == 200)
        until("its file is erased", lambda: len(list(data.glob("log/*.deposit"))) == 3)
    until("both gateways have seen all", lambda: all(mesh.search([4], gateway)[2] == {4: [("hill", 4)]} for gateway in (0, 1)))

    mesh.stop("hill")
    data.rename(later)
    copy_folder(later / "log", data / "log")
    mesh.restore_directory()
    time.sleep(10)
    mesh.start("hill")
    wrong = within(10, renumbered)
    print("number on the receipt: number now", wrong, mesh.at_lab("hill", "/healthz"))

    mesh.stop("hill")
    shutil.rmtree(data)
    later.rename(data)
    mesh.start("hill")
    within(15, lambda: mesh.search([1])[0] == "complete")
    print("on the later copy:", renumbered(), mesh.at_lab("hill", "/healthz"), mesh.search([2, 3, 4]))
    sys.exit(bool(wrong))
