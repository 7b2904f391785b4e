"""api.md: a request without a header is taken to have seen a deposit in its first state, so a first replacement needs none.

Under 0.5.0 a replacement is sent twice, as after a lost reply. After the upgrade a plain replacement of that deposit gets 428, although no curator has kept it.
With `control` the replacement is sent once. SPECTRAMESH_OLD names 0.5.0."""
import os
import sys

from checks.harness.nodes import all_well
from checks.harness.scene import staged, upgrade_stopped
from checks.harness.spectra import library
from checks.harness.verdict import need, until

with staged("--labs", 1, binary=os.environ["SPECTRAMESH_OLD"]) as mesh:
    def replace(number):
        """By a library that has one more entry."""
        return mesh.at_lab(0, f"/v1/deposits?name=library.mgf&replace={number}", library(range(20 + number)).encode())[0]

    need("a deposit is saved", mesh.deposit(0, library(range(20)).encode()) == 201)
    need("it is replaced", replace(1) == 201)
    need("the repeat gets its receipt", "control" in sys.argv or replace(1) == 200)
    upgrade_stopped(mesh)
    all_well(mesh.nodes("lab"))
    print("the next replacement gets", status := until("the lab takes changes", lambda: (got := replace(2)) != 503 and got))
    need("it is saved, or asked for the header", status in (201, 428))
sys.exit(status == 428)
