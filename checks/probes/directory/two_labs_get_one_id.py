"""SEC-6: "A lab's id and name are never given twice." SAV-4: a number "never changes its content, even through a restore of the directory".

The directory and the administrator's folder are restored from one night's backup, as the guides say. A lab that joined since is down,
or has left. The next lab that joins gets its id. With CONTROL=1 the folder is not restored."""
import os
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import judge, until, within


def restore(mesh):
    mesh.restore_directory()
    if not os.environ.get("CONTROL"):
        mesh.restore_admin_folder()


def hill_returns(is_dale_busy):
    with founded(OperatedMesh) as mesh:
        mesh.back_up()
        mesh.join("hill")
        owed = {number: [("hill", mesh.deposit("hill", number)["deposit"])] for number in (10, 11, 12)}
        mesh.stop("hill")
        restore(mesh)
        mesh.join("dale")
        mesh.until_healthy("dale")
        if is_dale_busy:
            owed[20] = [("dale", mesh.deposit("dale", 20)["deposit"])]
        mesh.start("hill")
        if not within(25, lambda: mesh.search(owed)[2] == owed):
            rows = (mesh.at_lab("hill", "/v1/deposits")[1] or {}).get("deposits", [])
            return f"receipts {owed}, answer {mesh.search(owed)}, hill lists {[(row['deposit'], row['name']) for row in rows]}"


def hits_keep_their_lab():
    return hill_returns(False)


def receipts_keep_their_numbers():
    return hill_returns(True)


def a_departure_takes_no_other_lab():
    with founded(OperatedMesh) as mesh:
        mesh.back_up()
        mesh.join("hill")
        mesh.deposit("hill", 10)
        until("hill leaves", lambda: mesh.at_lab("hill", "/v1/membership", method="DELETE")[0] == 200)
        within(6, lambda: False)
        mesh.stop("hill")
        restore(mesh)
        mesh.join("dale")
        if not within(20, lambda: mesh.try_to_deposit("dale", 20)[0] in (200, 201)):
            return f"dale has just joined, and answers a deposit with {mesh.try_to_deposit('dale', 20)}"


judge(hits_keep_their_lab, receipts_keep_their_numbers, a_departure_takes_no_other_lab)
