"""withdrawal.md: every node erases a withdrawn deposit's context.

A lab has one upgraded node and one of 0.3.0. At the old one, the curator withdraws a run that has a disease, and publishes it again without a context.
The receipt shows none, so no hit may show one. With `control` both run 0.3.0."""
import os
import sys
import time

from checks.harness.curating import command
from checks.harness.nodes import all_well
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import at_node
from checks.harness.verdict import need, until
from checks.probes.kits.split_kit import restart_as


def send(size, answer):
    path = f"/v1/deposits?name=run.mgf&sources={'7' * 64}&revision=3&{answer}"
    return until("a receipt", lambda: (reply := at_node(mesh, old, path, library(range(size)).encode()))[0] in (200, 201) and reply[1])


need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
with staged("--labs", 1, "--lab-replicas", 2, binary=OLD) as mesh:
    new, old, *_ = nodes = mesh.nodes("lab")
    if "control" not in sys.argv:
        restart_as(mesh, new)
    all_well(nodes)
    send(5, "new=true&disease=Ebola")
    time.sleep(3)
    need("the withdrawal", command(mesh, "withdraw", 1, "--yes", "--url", old["status_url"]))
    time.sleep(2)
    print(receipt := send(6, "replace=1"))
    need("the receipt has no context", not receipt.get("context"))
    time.sleep(11)
    ask = lambda: mesh.search([spectrum_of(peptide_number(1))], where={"disease": ["Ebola"]}, deadline_ms=3000)
    answer = until("a complete answer", lambda: (reply := ask())[0] == 200 and reply[1]["status"] == "complete" and reply[1])
    print("a search for the withdrawn disease finds", answer.get("deposits"))
sys.exit(bool(answer["results"][0]["hits"]))
