"""formats.md: an entry is a decoy if it has "only proteins that begin with" a decoy's prefix. A target that follows a described decoy,
a comma and a blank is not seen, and its match is left out. It must be an error, and saved once the separator is named. In the control its accession has UniProt's shape."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

CONTROL = "rev_P1 kinase, P02769 albumin"
LISTS = ["rev_b0002 thrA, b0001 thrL", "rev_P1 kinase, YAL001C TFC3", "rev_P1 kinase, P02769-2 albumin", "rev_P1 kinase, ENSP00000354587 synthase"]
with staged("--labs", 1) as mesh:
    proteins = {peptide_number(number): it for number, it in enumerate(["P02769", CONTROL, *LISTS])}
    rows = [(scan, it, 0, proteins[it]) for scan, it in enumerate(proteins, 1)]
    table = [("scan", "peptide", "q-value", "protein"), *rows]
    need("it is saved", is_saved(mesh, run_of(proteins), table) or is_saved(mesh, run_of(proteins), table, "--protein-separator", ","))
    print(found := {names: bool(saved_as(mesh, it)) for it, names in proteins.items()})
need("control: that target is seen", found[CONTROL])
sys.exit(not all(found[it] for it in LISTS))
