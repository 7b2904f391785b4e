"""REM-7: a lab's leaving "outlasts a restore". A lab leaves, and its node is emptied. The directory is restored from before the lab joined, while no gateway or
aggregator runs. The node is started, and takes a deposit. Then the others start, which remember the departure. With CONTROL=1 they have run all along."""
import os, shutil, time
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import judge, need, within

OTHERS = [f"{role}-{nth}" for role in ("regional", "leaf", "gateway") for nth in (0, 1)]


def the_lab_stays_out():
    with founded(OperatedMesh) as mesh:
        mesh.back_up()
        mesh.join("hill")
        mesh.deposit("hill", 1)
        need("the lab leaves", mesh.at_lab("hill", "/v1/membership", method="DELETE")[0] == 200)
        time.sleep(5)
        stopped = [] if os.environ.get("CONTROL") else OTHERS
        mesh.stop("hill", *stopped)
        shutil.rmtree(mesh.folder / "hill/data")
        mesh.restore_directory()
        time.sleep(3)
        mesh.start("hill")
        has_receipt = within(10, lambda: mesh.try_to_deposit("hill", 2)[0] in (200, 201))
        mesh.start(*stopped)
        answers, end = [], time.monotonic() + 10
        while time.monotonic() < end:
            answers.append(mesh.search([2]))
            time.sleep(0.05)
        with_hits = sum(bool(hits.get(2)) for _, _, hits in answers)
        if has_receipt or with_hits:
            return f"the lab that left gave a receipt: {bool(has_receipt)}. {with_hits} of {len(answers)} answers had its hit, and the last was {answers[-1]}"


judge(the_lab_stays_out)
