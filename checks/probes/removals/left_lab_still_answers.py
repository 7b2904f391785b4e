"""A lab leaves the mesh (200) while one gateway is cut off from the directory. Within 10 s nobody should search it."""
import sys, time

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import until

with staged("--labs", 2, "--network-faults") as mesh:
    assert mesh.deposit(0, entry("PEPTIDEWWK")) == 201
    until("the deposit is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
    cut_off(mesh, mesh.nodes("gateway")[:1], mesh.nodes("directory"))
    time.sleep(1)
    status, _ = mesh.at_lab(0, "/v1/membership", method="DELETE")
    print("DELETE /v1/membership:", status)
    assert status == 200
    time.sleep(11)
    leaks = []
    for _ in range(30):
        leaks += [found] if (found := mesh.ask("PEPTIDEWWK"))[0] else []
        time.sleep(1)
    print("the lab's /healthz:", call(mesh.layout["labs"][0]["deposit_url"] + "/healthz"))
    print("a look-up:", call(mesh.layout["gateways"][0] + "/v1/peptides?peptide=PEPTIDEWWK", mesh.token(0)))
    print(f"{len(leaks)} of 30 answers, 11 to 41 s after it left, hold its spectrum", *leaks[-1:])
sys.exit(bool(leaks))
