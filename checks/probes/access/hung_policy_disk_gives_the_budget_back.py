"""L31. ACCESS-7: the budget "survives restarts", and "a crash forgets under 1%".

Writes beside `policy.toml` hang, while the data disk is sound. Ada uses her whole budget, and the node crashes 4 s later. She must not get it again.
With `control` nothing hangs."""
import os
import signal
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    def is_served():
        return mesh.search([1] * 100)[2].get(1)

    mesh.join("hill")
    mesh.deposit("hill", 1)
    need("the budget is set", mesh.at_lab("hill", "/v1/policy", b'{"daily_budget": 100}', "PATCH")[0] == 200)
    draft = mesh.folder / "hill/policy.toml.budgets.draft"
    time.sleep(1)
    "control" in sys.argv or os.mkfifo(draft)
    until("the budget is used", is_served)
    need("and is at its end", not is_served())
    time.sleep(4)
    mesh.stop("hill", how=signal.SIGKILL)
    draft.unlink(missing_ok=True)
    mesh.start("hill")
    mesh.until_healthy("hill")
    print("after the crash, 100 more spectra get", again := within(5, is_served))
    sys.exit(bool(again))
