"""G30. "After a 400 or 409 nothing is kept." "A context is saved as its deposit is."

Two curators replace one deposit at once, each with a context. One gets 409, and its context is given to the other's deposit. No fault is needed.
With control the second is sent after the first has its receipt. With --two the lab has two nodes, and not three.
"""
import sys
from concurrent.futures import ThreadPoolExecutor

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import at_node
from checks.harness.verdict import need

with staged("--labs", 1, "--lab-replicas", 2 if "--two" in sys.argv else 3) as mesh:
    nodes, wrong = mesh.nodes("lab"), 0

    def replace(first, nth, number):
        tissue = ["liver", "lung"][nth]
        body = library([*range(first, first + 5), first + 5 + nth]).encode()
        return *at_node(mesh, nodes[nth], f"/v1/deposits?name={first}.mgf&replace={number}&tissue={tissue}", body), tissue, first + 5 + nth

    for first in range(0, 600, 10):
        status, old = mesh.at_lab(0, f"/v1/deposits?name={first}.mgf&tissue=blood", library(range(first, first + 5)).encode())
        need("the first reading is saved", status == 201)
        with ThreadPoolExecutor(1 if "control" in sys.argv else 2) as pool:
            won, lost = sorted(pool.map(replace, [first] * 2, [0, 1], [old["deposit"]] * 2), key=lambda it: it[0])
        if (won[0], lost[0]) != (201, 409):
            continue
        status, answer = mesh.search([spectrum_of(peptide_number(won[3]))], where={"tissue": [lost[2]]}, deadline_ms=3000)
        if status == 200 and any(hit["deposit"] == won[1]["deposit"] for hit in answer["results"][0]["hits"]):
            if not wrong:
                print(f"sent with {won[2]}: 201 {won[1]}\nsent with {lost[2]}: 409 {lost[1]['detail']}\nwhere tissue={lost[2]}: {answer['deposits']}")
            wrong += 1
    print(f"{wrong} of 60 winners are searched under the context of the upload that was refused")
    sys.exit(bool(wrong))
