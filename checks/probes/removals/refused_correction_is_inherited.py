"""G40. "Once the replacement has its number, a correction of the old deposit is refused." A replacement keeps the old context "unless you give another".

A correction of a deposit meets its replacement, with no fault. The correction gets 409, and yet the replacement has its context for good, in place of its own.
With `control` the correction is sent after the replacement's receipt. A number gives the lab's nodes.
"""
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need

NODES, RACES = next((int(word) for word in sys.argv if word.isdigit()), 1), 80

with staged("--labs", 1, "--lab-replicas", NODES) as mesh, ThreadPoolExecutor() as pool:
    lab, refused, rng = mesh.layout["labs"][0], {}, random.Random(1)
    urls = lab.get("deposit_urls", [lab["deposit_url"]])
    for run in range(0, 3 * RACES, 3):
        status, old = mesh.at_lab(0, "/v1/deposits?name=run.mgf&tissue=blood", library([run, run + 1]).encode())
        need("the first reading is saved", status == 201)
        began = time.monotonic()
        replacing = pool.submit(mesh.at_lab, 0, f"/v1/deposits?name=run.mgf&tissue=liver&replace={old['deposit']}", library([run, run + 2]).encode())
        if "control" in sys.argv or not run:
            replacing.result()
            took = time.monotonic() - began
        time.sleep(rng.uniform(0, took * 0.6))
        status, _ = call(f"{urls[-1]}/v1/deposits/{old['deposit']}/context", lab["token"], json.dumps({"tissue": "lung"}).encode(), "PUT")
        if status == 409 and replacing.result()[0] == 201:
            refused[run] = replacing.result()[1]
        replacing.result()
    need("some corrections were refused", refused)
    time.sleep(11)
    spectra = [spectrum_of(peptide_number(run)) for run in refused]
    status, answer = mesh.search(spectra, where={"tissue": ["lung"]}, min_score=0.99, deadline_ms=5000)
    need("the answer is complete", status == 200 and answer["status"] == "complete")
    wrong = [receipt for receipt, result in zip(refused.values(), answer["results"]) if result["hits"]]
    print(f"{len(refused)} corrections got 409. `where tissue=lung` finds {len(wrong)} of their replacements, which were sent with tissue=liver.")
    print("The receipts of those said:", [receipt["context"]["tissue"] for receipt in wrong])
    sys.exit(bool(wrong))
