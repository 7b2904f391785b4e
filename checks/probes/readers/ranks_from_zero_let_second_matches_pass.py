"""FILE-8: only first-rank targets are deposited.

A table whose ranks count from 0 has its second-ranked matches deposited."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

CONTROL = "control" in sys.argv
PEPTIDES = [peptide_number(number) for number in range(1030, 1034)]
SECOND = [it[1] + it[0] + it[2:] for it in PEPTIDES]
ROWS = [("scan", "peptide", "rank", "q-value")]
for nth, peptide in enumerate(PEPTIDES):
    ROWS += [(nth + 1, peptide, 0 + CONTROL, 0.2 if nth == 3 else 0.001), (nth + 1, SECOND[nth], 1 + CONTROL, 0.005)]
with staged("--labs", 1) as mesh:
    saved = is_saved(mesh, run_of(PEPTIDES), ROWS)
    need("the control is saved", saved or not CONTROL)
    print("saved at the second rank:", wrong := [it for nth, it in enumerate(SECOND) if saved and saved_as(mesh, PEPTIDES[nth]) == it])
sys.exit(bool(wrong))
