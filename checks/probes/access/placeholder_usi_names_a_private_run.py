"""privacy.md: a USI holds its run's name, so it leaves a lab only if its collection is public.

PXD000000 stands in for an accession that a run does not have, and MSV_local is no accession. With `control` the collection is USI000000.
"""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.verdict import need, until

COLLECTIONS = ["USI000000"] if "control" in sys.argv else ["PXD000000", "MSV_local"]
peptides = [peptide_number(number) for number in range(len(COLLECTIONS))]
with staged("--labs", 1) as mesh:
    def best_hits():
        answer = mesh.search([spectrum_of(it) for it in peptides], deadline_ms=3000)[1]
        return [result["hits"][0] for result in answer.get("results", []) if result["hits"]]

    entries = [mgf(peptide, SEQ=peptide, TITLE=f"mzspec:{collection}:patient7:scan:1") for peptide, collection in zip(peptides, COLLECTIONS)]
    need("the library is saved", mesh.deposit(0, "".join(entries).encode()) == 201)
    print("the hits have", usis := [hit["usi"] for hit in until("it is searched", best_hits) if hit.get("usi")])
sys.exit(bool(usis))
