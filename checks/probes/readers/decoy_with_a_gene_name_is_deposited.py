"""formats.md: "Decoys are left out of a deposit". A decoy's description has a word like an accession just after a separator,
and its match is saved. It must be an error, and a decoy once the separator is named. In the control that word is plain."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

CONTROL = "rev_P05109 calgranulin A, mitochondrial"
LISTS = ["rev_P05109 calgranulin A, S100A8", "rev_Q9P2W7 glucuronyltransferase, B3GAT1", "rev_P1 hypothetical protein;Rv0001 homolog"]
with staged("--labs", 1) as mesh:
    proteins = {peptide_number(number): it for number, it in enumerate(["P02769", CONTROL, *LISTS])}
    rows = [(scan, it, 0, proteins[it]) for scan, it in enumerate(proteins, 1)]
    table = [("scan", "peptide", "q-value", "protein"), *rows]
    need("it is saved", is_saved(mesh, run_of(proteins), table) or is_saved(mesh, run_of(proteins), table, "--protein-separator", "/"))
    print(found := {names: bool(saved_as(mesh, it)) for it, names in proteins.items()})
need("control: a plain description changes nothing", not found[CONTROL])
sys.exit(any(found[it] for it in LISTS))
