#!/usr/bin/env python3
"""formats.md: matches that pass the cut become entries, and a peptide that a target shares is no decoy. If the decoy has a description,
a target after it is not seen where its accession has a small letter, or follows a comma and a blank."""
import sys
sys.dont_write_bytecode = True
from client_kit import await_count, hits_of, mgf, need, peptide_number
from scene import staged

LISTS = ["rev_P1 kinase;P02769 albumin", "rev_b0002 thrA;b0001 thrL", "rev_Rv0002 dnaN;Rv0001 dnaA", "rev_P1 kinase, P02769 albumin"]
with staged("--labs", 1) as mesh:
    peptides = [*map(peptide_number, range(len(LISTS)))]
    need("it is saved", mesh.deposit(0, "".join(mgf(it, SEQ=it, PROTEIN=names) for it, names in zip(peptides, LISTS)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    print(found := {names: bool(hits_of(mesh, it)) for it, names in zip(peptides, LISTS)})
need("control: an accession in capitals is seen", found[LISTS[0]])
sys.exit(not all(found.values()))
