""""Every removal outlasts any restore that leaves one record of it", and design/removals.md counts the lab's ledger as such a record.

Deposit 2 is retired. The directory and the lab go back to backups, and gateways and aggregators start on empty disks. A new file gets number 2. Then the lab's
later disk turns up, whose ledger has the retirement. The retired file must give no hit. With `control`, they keep their disks."""
import shutil
import sys

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within
from checks.probes.kits.old_disks import forget_tips

with founded(OperatedMesh) as mesh:
    data = mesh.folder / "hill/data"
    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.back_up()
    mesh.stop("hill")
    copy_folder(data, mesh.folder / "earlier")
    mesh.start("hill")
    mesh.deposit("hill", 2)
    mesh.admin("retire", "hill", 2, "--yes")
    until("the lab has heard", lambda: (reply := mesh.at_lab("hill", "/v1/deposits"))[0] == 200 and reply[1]["deposits"][1]["retired"])
    until("its ledger has it", lambda: "retired" in (data / "ledger").read_text())

    keepers = [f"{role}-{nth}" for role in ("regional", "leaf", "gateway") for nth in (0, 1)]
    mesh.stop("hill", *keepers)
    shutil.move(data, mesh.folder / "later")
    shutil.move(mesh.folder / "earlier", data)
    for keeper in () if "control" in sys.argv[1:] else keepers:
        shutil.rmtree(mesh.folder / keeper / "data")
    forget_tips(mesh)
    mesh.restore_directory()
    mesh.start("hill", *keepers)
    need("another file gets the number", mesh.deposit("hill", 3)["deposit"] == 2)

    mesh.stop("hill")
    copy_folder(data / "log", mesh.folder / "later/log", dirs_exist_ok=True)
    shutil.rmtree(data)
    shutil.move(mesh.folder / "later", data)
    mesh.start("hill")
    hits = within(20, lambda: mesh.search([2])[2].get(2))
    print(f"the retired file is searched again: {mesh.search([2])}" if hits else "holds")
    sys.exit(bool(hits))
