"""G41. "Of two replacements of one deposit, only the first is saved." "Its top k equals the exact top k ..., with no duplicates."

Two replacements of one deposit meet a request that sends the deposit's own files with `replace`. With no fault, all three get receipts,
and both replacements are searched for good. With `control` the third request is left out.
"""
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, until

RACES = 150

with staged("--labs", 1, "--lab-replicas", 3) as mesh, ThreadPoolExecutor() as pool:
    lab, rng, doubled = mesh.layout["labs"][0], random.Random(1), {}

    def send(run, version, flags="", delay=0):
        time.sleep(delay)
        return call(f"{lab['deposit_urls'][version]}/v1/deposits?name=run.mgf{flags}", lab["token"], library([run, run + 1 + version]).encode())

    def first_reading(run):
        """The lab is busy while many losers wait to be erased."""
        began, (status, receipt) = time.monotonic(), send(run, 0)
        return status in (200, 201) and (began, receipt)

    for run in range(0, 4 * RACES, 4):
        began, old = until("the first reading is saved", lambda run=run: first_reading(run))
        took, flags = time.monotonic() - began, f"&replace={old['deposit']}"
        time.sleep(0.05)
        racing = [pool.submit(send, run, version, flags) for version in (1, 2)]
        if "control" not in sys.argv:
            send(run, 0, flags, rng.uniform(0, took / 2))
        if all([it.result()[0] == 201 for it in racing]):
            doubled[run] = [(it.result()[1]["deposit"], it.result()[1].get("replaced")) for it in racing]
    time.sleep(11)
    for run, receipts in list(doubled.items()):
        status, answer = mesh.search([spectrum_of(peptide_number(run))], distinct="spectrum", min_score=0.99, deadline_ms=5000)
        need("the answer is complete", status == 200 and answer["status"] == "complete")
        searched = [hit["deposit"] for hit in answer["results"][0]["hits"]]
        print(f"receipts (deposit, replaced): {receipts}, searched: {searched}")
        if len(searched) < 2:
            del doubled[run]
    print(f"{len(doubled)} of {RACES} races left two replacements with receipts searched. {mesh.run('status').stdout[-500:]}")
    sys.exit(bool(doubled))
