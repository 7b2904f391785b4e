""""One of the two readings is searched at every moment." "It is never silently incomplete."

A gateway is cut off from the directory for under two seconds. One lab vouches for its count, while another lab is slow and keeps the batch open.
The first lab's run is replaced, and the cut ends. The answer is `complete`, and has neither reading. With `control` nothing is cut.
"""
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import cut_off, set_faults
from checks.harness.processes import send_signal
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need

ROUNDS, QUERY = 5, [spectrum_of(peptide_number(0))]

with staged("--labs", 2, "--network-faults") as mesh, ThreadPoolExecutor() as pool:
    need("both labs have a run", all(mesh.deposit(lab, library([0, 1]).encode()) == 201 for lab in (0, 1)))
    slow, lacking = mesh.node("lab-0001"), 0
    for number in range(1, ROUNDS + 1):
        time.sleep(3)
        if "control" not in sys.argv:
            cut_off(mesh, mesh.nodes("gateway")[:1], mesh.nodes("directory"))
        time.sleep(0.1)
        send_signal(slow["pid"], signal.SIGSTOP)
        searching = pool.submit(mesh.search, QUERY, distinct="spectrum", deadline_ms=5000)
        time.sleep(1.1)
        status, _ = mesh.at_lab(0, f"/v1/deposits?name=run.mgf&replace={number}", library([0, number + 1]).encode())
        set_faults(mesh)
        time.sleep(0.2)
        send_signal(slow["pid"], signal.SIGCONT)
        need("the replacement is saved", status == 201)
        status, answer = searching.result()
        need("an answer", status == 200)
        hits = [hit["deposit"] for hit in answer["results"][0]["hits"] if hit["lab"] == "lab-0000"]
        print(answer["status"], answer["coverage"], "hits of lab-0000:", hits)
        lacking += "lab-0000" in answer["coverage"]["covered"] and not hits
    print(f"{lacking} of {ROUNDS} answers covered the lab, and had neither reading")
    sys.exit(bool(lacking))
