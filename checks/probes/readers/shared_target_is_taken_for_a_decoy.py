"""formats.md: matches that pass the cut become entries, and a peptide that a target shares is no decoy. If the decoy has a description,
a target after it is not seen where its accession has a small letter, or follows a comma and a blank.
Each such entry must be saved, or be refused with the advice to list only the accessions, and then be saved."""
import re, sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count, hits_of, listed
from checks.harness.verdict import need

LISTS = ["rev_P1 kinase;P02769 albumin", "rev_b0002 thrA;b0001 thrL", "rev_Rv0002 dnaN;Rv0001 dnaA", "rev_P1 kinase, P02769 albumin"]
with staged("--labs", 1) as mesh:
    peptides = [*map(peptide_number, range(len(LISTS)))]
    for peptide, names in zip(peptides, LISTS):
        status, answer = mesh.at_lab(0, "/v1/deposits?name=a.mgf", mgf(peptide, SEQ=peptide, PROTEIN=names).encode())
        if status == 400 and "list only the accessions" in str(answer):
            mesh.deposit(0, mgf(peptide, SEQ=peptide, PROTEIN=re.sub(r"(?<=\d) \w+", "", names)).encode())
    await_count(mesh, "lab-0000", len(listed(mesh)))
    print(found := {names: bool(hits_of(mesh, it)) for it, names in zip(peptides, LISTS)})
need("control: an accession in capitals is seen", found[LISTS[0]])
sys.exit(not all(found.values()))
