""""After a restore, labs put back their deposits, numbers, withdrawals and membership." "Never lose data that was confirmed as saved."
withdrawal.md: a withdrawal that got 503 "is not confirmed, and may still take effect". So the deposit must end up either searched or withdrawn.

A lab's disk is full when its curator withdraws a deposit. A while later the node is stopped to be given room, and the directory is restored from a backup.
No disk of the lab is lost or set back. The lab must be covered again, with that deposit either found, or retired and refused. If a gateway reports
that the unconfirmed removal is lost, the curator accepts that first. With the argument `control` the disk is not full."""
import resource
import shutil
import signal
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, health, paused
from checks.harness.scene import end_node, staged, start, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import need, unstaged, until, within

SEARCHED, WITHDRAWN = {"found": [True, True], "retired": []}, {"found": [False, True], "retired": [1]}
sys.excepthook = lambda *error: unstaged(repr(error[1]))


def look(mesh):
    """What an answer has of the two deposits, or why it lacks the lab."""
    status, answer = mesh.search([spectrum_of(peptide_number(number)) for number in (1, 2)], deadline_ms=2000)
    if status != 200:
        return status
    if "lab-0000" not in (coverage := answer["coverage"])["covered"]:
        return coverage["missing"].get("lab-0000")
    return {"found": [bool(it["hits"]) for it in answer["results"]], "retired": coverage.get("retired", {}).get("lab-0000", [])}


def is_covered(mesh, lab, is_confirmed):
    if not is_confirmed and "it has lost the removal of deposit 1. " in str(health(lab)):
        mesh.at_lab(0, "/v1/losses", method="DELETE")
    return look(mesh) in ([WITHDRAWN] if is_confirmed else [WITHDRAWN, SEARCHED])


with staged("--labs", 1) as mesh:
    replicas, (lab,) = mesh.nodes("directory"), mesh.nodes("lab")
    stop(mesh, lab)
    start(mesh, lab, before=lambda: signal.signal(signal.SIGXFSZ, signal.SIG_IGN))  # So a limit on file sizes reads as a failed write.
    for number in (1, 2):
        until("a receipt", lambda number=number: mesh.deposit(0, library([number]).encode()) == 201)
    until("both deposits are found", lambda: look(mesh) == SEARCHED)
    with paused(replicas[0]):
        time.sleep(0.2)
        copy_folder(replicas[0]["data_dir"], mesh.folder / "backup")

    if "control" not in sys.argv:
        resource.prlimit(lab["pid"], resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    status, reply = mesh.at_lab(0, "/v1/deposits/1", method="DELETE")
    need(f"the withdrawal is answered, but got {status}", status in (200, 503))
    time.sleep(12)
    print(f"the withdrawal got {status} {reply.get('detail', '')!r}, and 12 s later answers say: {look(mesh)}")

    end_node(lab)
    stop(mesh, *replicas)
    for replica in replicas:
        shutil.rmtree(replica["data_dir"])
        copy_folder(mesh.folder / "backup", replica["data_dir"])
        start(mesh, replica)
    all_well(replicas)
    start(mesh, lab)
    is_right = within(30, lambda: is_covered(mesh, lab, status == 200))
    print(f"after the restore, answers say: {(seen := look(mesh))}, and the lab's /healthz: {health(lab)}")
    need("the lab is covered or damaged", is_right or seen == "damaged" or isinstance(seen, dict))
    print("its list asks for the files of:", [row["deposit"] for row in listed(mesh) if "restore" in row])
    again = until("an answer to the file", lambda: (it := mesh.deposit(0, library([1]).encode())) in (201, 409) and it)
    within(10, lambda: isinstance(look(mesh), dict))
    print(f"sent again, the file gets {again}, and answers say: {look(mesh)}")
sys.exit(not is_right or seen == WITHDRAWN and again != 409)
