"""G31. "One of the two readings is searched at every moment." "Its top k equals the exact top k ..., with no duplicates."

While a run is replaced, with no fault, `complete` answers have each of its spectra twice, and look-ups count it twice.
With control the same file is sent again, and nothing is replaced.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    need("the first reading is saved", mesh.deposit(0, library([0, 1]).encode()) == 201)

    def replace_often():
        for number in range(1, 61):
            flags, last = ("", 1) if "control" in sys.argv else (f"&replace={number}", number + 1)
            need("a receipt", mesh.at_lab(0, f"/v1/deposits?name=run.mgf{flags}", library([0, last]).encode())[0] in (200, 201))
            time.sleep(0.1)

    replacing, doubled, counts = ThreadPoolExecutor().submit(replace_often), set(), set()
    while not replacing.done():
        status, answer = mesh.search([spectrum_of(peptide_number(0))], distinct="spectrum")
        if status == 200 and answer["status"] == "complete" and len(hits := answer["results"][0]["hits"]) > 1:
            doubled.add(tuple(hit["deposit"] for hit in hits))
        status, answer = call(f"{mesh.layout['gateways'][1]}/v1/peptides?peptide={peptide_number(0)}", mesh.token(1))
        if status == 200:
            counts |= {row["spectra"] for row in answer["labs"]}
    replacing.result()
    print(f"{len(doubled)} of 60 replacements were searched beside the old reading: {sorted(doubled)[:5]}. Look-ups counted {sorted(counts)}")
    sys.exit(bool(doubled) or counts != {1})
