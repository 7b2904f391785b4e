"""P50. "Never lose data that was confirmed as saved." operating.md: "On a new machine, restore its `log/` and its policy's file before you start it."
deposits.md: a copy of `log/` "gives a valid backup", and a lost `ledger` "is written again".

A lab of one node loses its machine. It has a backup of `log/` and of its keys, made after the last change, and follows the guide.
With `control`, only the data disk is lost, and the node gets no new key.
"""

import shutil
import sys

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.spectra import library
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    def contexts():
        status, listed = mesh.at_lab("hill", "/v1/deposits")
        return status == 200 and [one.get("context") for one in listed["deposits"]]

    mesh.join("hill")
    until("a receipt", lambda: mesh.at_lab("hill", "/v1/deposits?name=a.mgf&country=Kenya", library([1]).encode())[0] in (200, 201))
    need("the context is saved", contexts() == [{"country": "Kenya"}])
    home, backup = mesh.folder / "hill", mesh.folder / "backup"
    copy_folder(home, backup, ignore=shutil.ignore_patterns("data"))
    copy_folder(home / "data/log", backup / "data/log")
    mesh.stop("hill")
    shutil.rmtree(home)
    copy_folder(backup, home)
    if "control" not in sys.argv:
        mesh.invite("hill", replace="--replace" in mesh.run("admin", "invite", "--help").stdout)
        joined = mesh.try_to_join("hill")
        need("the machine joins", joined.returncode == 0)
        print(joined.stdout, joined.stderr)
    mesh.start("hill")
    until("the deposit is back", lambda: mesh.search([1])[2] == {1: [("hill", 1)]})
    is_back = within(20, lambda: contexts() == [{"country": "Kenya"}])
    print("contexts:", contexts(), mesh.at_lab("hill", "/healthz"))
    sys.exit(not is_back)
