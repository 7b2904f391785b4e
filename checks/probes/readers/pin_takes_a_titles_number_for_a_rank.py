"""FILE-8, FILE-10: a PIN needs no editing, and a match finds its spectrum by its exact title.

A PIN's matches are dropped in silence if their SpecIds are titles that end in three numbers."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, saved_as

CONTROL = "control" in sys.argv
PEPTIDES = [peptide_number(number) for number in range(1030, 1034)]
TITLES = [f"HeLa_200_2_{scan}".replace("_", "-" if CONTROL else "_") for scan in range(1, 5)]
RUN = "".join(mgf(it, TITLE=TITLES[nth], SCANS=nth + 1) for nth, it in enumerate(PEPTIDES))
ROWS = [("SpecId", "Label", "ScanNr", "score", "Peptide", "Proteins"),
        *((TITLES[nth], 1, nth + 1, 5, f"-.{it}.-", "P1") for nth, it in enumerate(PEPTIDES))]
with staged("--labs", 1) as mesh:
    saved = is_saved(mesh, RUN, ROWS, "--prefiltered")
    need("the control is saved", saved or not CONTROL)
    print("lost:", lost := [it for it in PEPTIDES if saved and saved_as(mesh, it) != it])
sys.exit(bool(lost))
