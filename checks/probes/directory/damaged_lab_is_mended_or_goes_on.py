"""K3: a lab of one node goes back together with the directory, and the gateways have seen more. Every gateway must call it `damaged`, also after
a restart, until the lab has back what it lost or somebody accepts the loss. Then it must be covered again."""
import shutil
import time
from contextlib import contextmanager

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import judge, need, until, within

GATEWAYS = "gateway-0", "gateway-1"


def put_back(mesh, copy):
    mesh.stop("hill")
    shutil.rmtree(mesh.folder / "hill/data")
    copy_folder(mesh.folder / copy, mesh.folder / "hill/data")


def withdraw(mesh, receipt):
    until("the withdrawal is confirmed", lambda: mesh.at_lab("hill", f"/v1/files/{receipt['digest']}", method="DELETE")[0] == 200)


def is_damaged(mesh):
    return all(mesh.search([1], gateway)[1].get("missing") == {"hill": "damaged"} for gateway in (0, 1))


def ends_with(mesh, found):
    """`found` has the number of each of three files, or None."""
    wanted = {file: [("hill", number)] * bool(number) for file, number in enumerate(found, 1)}
    answers = lambda: [mesh.search([1, 2, 3], gateway)[::2] for gateway in (0, 1)]
    if not within(30, lambda: answers() == [("complete", wanted)] * 2 and mesh.health("hill") == 200):
        return f"the lab does not come back: {answers()}"


@contextmanager
def losing(deposits, withdraws):
    with founded(OperatedMesh) as mesh:
        mesh.join("hill")
        first = mesh.deposit("hill", 1)
        mesh.back_up()
        copy_folder(mesh.folder / "hill/data", mesh.folder / "old")
        deposits and mesh.deposit("hill", 2)
        withdraws and withdraw(mesh, first)
        copy_folder(mesh.folder / "hill/data", mesh.folder / "new")
        time.sleep(11)
        mesh.stop(*GATEWAYS)
        put_back(mesh, "old")
        mesh.restore_directory()
        mesh.start("hill", *GATEWAYS)
        for _ in range(2):
            assert not within(5, lambda: mesh.search([1])[1].get("covered"), pause=0.01), "the lab is covered"
            assert within(30, lambda: is_damaged(mesh) and mesh.health("hill") == 503), "the lab is not damaged"
            # One gateway has now seen nothing.
            mesh.stop(*GATEWAYS)
            shutil.rmtree(mesh.folder / GATEWAYS[0] / "data")
            mesh.start(*GATEWAYS)
        assert within(30, lambda: "--accept-loss" in mesh.run("status").stdout), "the administrator is not told"
        need("the lab is still damaged", within(30, lambda: is_damaged(mesh)))
        yield mesh, first


def the_file_is_sent_again():
    with losing(deposits=True, withdraws=False) as (mesh, _):
        mesh.deposit("hill", 2)
        return ends_with(mesh, [1, 2, None])


def the_withdrawal_is_repeated():
    with losing(deposits=False, withdraws=True) as (mesh, first):
        withdraw(mesh, first)
        return ends_with(mesh, [None, None, None])


def a_later_disk_is_found():
    with losing(deposits=True, withdraws=True) as (mesh, _):
        put_back(mesh, "new")
        mesh.start("hill")
        return ends_with(mesh, [None, 2, None])


def accepted_by(words):
    with losing(deposits=True, withdraws=True) as (mesh, _):
        status, refusal = mesh.try_to_deposit("hill", 3)
        assert status == 503 and "--accept-loss" in str(refusal), f"another file gets {status} {refusal}"
        done = mesh.run(*words(mesh))
        assert "numbers up to 2, and the removal of deposit 1" in done.stdout, done
        mesh.deposit("hill", 3)
        return ends_with(mesh, [1, None, 2])


def the_curator_accepts():
    return accepted_by(lambda mesh: ("lab", "settle", "--accept-loss", "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"]))


def the_administrator_accepts():
    return accepted_by(lambda _: ("admin", "accept-loss", "hill"))


judge(the_file_is_sent_again, the_withdrawal_is_repeated, a_later_disk_is_found, the_curator_accepts, the_administrator_accepts)
