"""LIV-2: one aggregator's fault costs no lab its coverage. While a lab works on a search, its leaf stops hearing anything, and can still send.
It takes the lab for stalled. Its parent gives the lab up on that word, although it has asked the twin leaf and most of the batch's time is left."""
import sys, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import set_faults
from checks.harness.scene import staged
from checks.harness.spectra import noise
from checks.harness.verdict import need, until

with staged("--labs", 2, "--lab-sizes", "2x400000", "--network-faults") as mesh, ThreadPoolExecutor(1) as researcher:
    def search():
        began = time.monotonic()
        status, answer = mesh.search(noise(200), precursor_da=500, deadline_ms=20000)
        return answer["coverage"]["missing"] if status == 200 else status, time.monotonic() - began

    until("a search is complete", lambda: search()[0] == {})
    missing, took = search()
    print(f"without a fault: {took:.2f} s")
    need("a search takes 0.6 to 5 s", missing == {} and 0.6 < took < 5)
    outcomes = []
    for leaf in [node["name"] for node in mesh.nodes("aggregator") if node["name"].startswith("leaf")] * 2:
        answer = researcher.submit(search)
        time.sleep(0.2)
        set_faults(mesh, f'[[cuts]]\nfrom = ["*"]\nto = ["{leaf}"]\n')
        missing, took = answer.result()
        print(f"{leaf} is deaf: {missing or 'complete'} after {took:.2f} s of 20")
        outcomes.append(missing)
        set_faults(mesh)
        time.sleep(5)
sys.exit(any(outcomes))
