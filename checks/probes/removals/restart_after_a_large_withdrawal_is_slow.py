"""promises.md: "Five seconds after a fault ends, its labs are covered again." withdrawal.md: after a withdrawal "the lab stays covered".

A lab withdraws a library of 8 million spectra, and its node crashes just after the 200. At its start it hashes the whole library before it answers anybody.
With `control` it crashes without the withdrawal. It needs 3 GB of memory and 5 GB of disk."""
import sys
import time

from checks.harness.scene import crash, staged, start
from checks.harness.spectra import entry
from checks.harness.verdict import need, until, within

from checks.probes.kits.large_library_kit import upload

with staged("--labs", 1) as mesh:
    node, lab = mesh.node("lab-0000"), mesh.layout["labs"][0]
    until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
    status, receipt = upload(lab["deposit_url"], lab["token"], range(80))
    need("the library is saved", status == 201)
    time.sleep(5)
    if "control" not in sys.argv:
        until("the withdrawal is confirmed", lambda: mesh.at_lab(0, f"/v1/deposits/{receipt['deposit']}", method="DELETE")[0] == 200)
    crash(mesh, node)
    start(mesh, node)
    began = time.monotonic()
    within(120, lambda: mesh.ask("PEPTIDEWWK")[0], pause=0.1)
    print(f"the lab was covered {(took := time.monotonic() - began):.1f} s after its start")
sys.exit(took > 5)
