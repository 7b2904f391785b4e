"""G51. "One of the two readings is searched at every moment." "It is never silently incomplete."

G32's scene in a mesh that is being upgraded: the gateways still run the release that SPECTRAMESH_OLD names, and all other nodes are new.
With `control` the gateways are upgraded too. With `labs` only the labs stay old, and with `all` nothing is upgraded.
"""
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from checks.harness.faults import cut_off, set_faults
from checks.harness.machine import BINARY
from checks.harness.nodes import is_well
from checks.harness.processes import send_signal
from checks.harness.scene import staged, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, until

ROUNDS, QUERY = 5, [spectrum_of(peptide_number(0))]
RELEASE = os.environ["SPECTRAMESH_OLD"]
OLD_ROLE = None if "control" in sys.argv else "lab" if "labs" in sys.argv else "gateway"
UPLOAD = f"/v1/deposits?name=run.mgf&revision=3&sources={'ab' * 32}"

with staged("--labs", 2, "--network-faults", binary=RELEASE) as mesh, ThreadPoolExecutor() as pool:
    for node in mesh.layout["nodes"]:
        if node["role"] != OLD_ROLE and "all" not in sys.argv:
            stop(mesh, node)
            node["argv"][0] = BINARY
            mesh.restart(node)
            until("the node is well", partial(is_well, node))
    time.sleep(5)
    need("both labs have a run", all(mesh.at_lab(lab, UPLOAD, library([0, 1]).encode())[0] == 201 for lab in (0, 1)))
    slow, lacking = mesh.node("lab-0001"), 0
    for number in range(1, ROUNDS + 1):
        time.sleep(3)
        cut_off(mesh, mesh.nodes("gateway")[:1], mesh.nodes("directory"))
        time.sleep(0.1)
        send_signal(slow["pid"], signal.SIGSTOP)
        searches = [pool.submit(mesh.search, QUERY, distinct="spectrum", deadline_ms=5000) for _ in range(4)]
        time.sleep(1.1)
        status, receipt = mesh.at_lab(0, f"{UPLOAD}&replace={number}", library([0, number + 1]).encode())
        set_faults(mesh)
        time.sleep(0.2)
        send_signal(slow["pid"], signal.SIGCONT)
        need(f"the replacement is saved: {receipt}", status == 201)
        for status, answer in (it.result() for it in searches):
            need("an answer", status == 200)
            lacking += "lab-0000" in answer["coverage"]["covered"] and not any(hit["lab"] == "lab-0000" for hit in answer["results"][0]["hits"])
    print(f"{lacking} of {4 * ROUNDS} answers covered the lab, and had neither reading")
    sys.exit(bool(lacking))
