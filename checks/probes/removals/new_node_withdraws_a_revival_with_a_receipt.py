"""GEN-3: "Never lose data that was confirmed as saved."

One node of a lab of three is upgraded, and withdraws a run. While that node is paused, the curator publishes a new reading with `replace=1` at a node
of 0.3.0. It gets a receipt, and is searched. It must still be searched after the paused node wakes. With `control` a node of 0.3.0 makes the withdrawal."""
import os
import sys
import time

from checks.harness.client import call
from checks.harness.machine import BINARY
from checks.harness.nodes import all_well, paused
from checks.harness.replaced_run import command, searched
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need, unstaged, until

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))


def send(mesh, node, spectra, answer):
    url = f"{node['status_url']}/v1/deposits?name=run.mgf&sources={'7' * 64}&revision=3&{answer}"
    body = "".join(mgf(it, SEQ=it) for it in map(peptide_number, range(1, spectra + 1))).encode()
    print(answer, reply := call(url, mesh.layout["labs"][0]["token"], body, timeout=30))
    return reply[0] in (200, 201)


need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
with staged("--labs", 1, "--lab-replicas", 3, binary=OLD) as mesh:
    new, old, _ = mesh.nodes("lab")
    until("the first deposit", lambda: send(mesh, old, 5, "new=true"))
    stop(mesh, new)
    new["argv"][0] = str(BINARY)
    start(mesh, new)
    all_well([new], 60)
    need("the withdrawal", command(mesh, "withdraw", 1, "--yes", "--url", (old if CONTROL else new)["status_url"]))
    time.sleep(3)
    with paused(*([] if "unpaused" in sys.argv else [new])):
        need("the revival gets a receipt", send(mesh, old, 6, "replace=1"))
        print("after the receipt the run is searched in", searched(mesh))
    time.sleep(20)
    print("number, withdrawn:", [(row["deposit"], row["withdrawn"]) for row in until("a list", lambda: listed(mesh))])
    print("the run is searched in", found := searched(mesh))
sys.exit(found != [2])
