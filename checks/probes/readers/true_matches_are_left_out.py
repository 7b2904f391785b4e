"""formats.md: a run is deposited with every target that passes the cut.
Two true matches are left out. One has a decoy with a description, and then a target whose name has only letters. The other is on a heavy isotope peak, in a run
whose masses are 9 ppm too low. With `control`, the target comes first, and the masses are right."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, mgf, peptide_number, spectrum_of
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, saved_as

SHARED, HEAVY, IS_CONTROL = "LVNELTEFAK", "DAFLGSFLYEYSR", "control" in sys.argv
run, rows = "", [("Spectrum", "Peptide", "Modified Peptide", "Assigned Modifications", "Charge", "Calculated Peptide Mass", "Delta Mass", "Protein")]
for scan, peptide in enumerate([SHARED, HEAVY, *map(peptide_number, range(20))], 101):
    mass = (spectrum_of(peptide)["precursor_mz"] - PROTON) * 2
    delta = 1.003355 * (peptide == HEAVY) - (0 if IS_CONTROL else 9e-6) * mass
    run += mgf(peptide, SCANS=scan, PEPMASS=(mass + delta) / 2 + PROTON)
    proteins = "P1" if peptide != SHARED else "albumin, rev_P2 kinase" if IS_CONTROL else "rev_P2 kinase, albumin"
    rows.append((f"run.{scan:05}.{scan:05}.2", peptide, "", "", 2, f"{mass:.4f}", f"{delta:.4f}", proteins))
with staged("--labs", 1) as mesh:
    need("the run is saved", is_saved(mesh, run, rows, "--prefiltered") and saved_as(mesh, peptide_number(0)))
    print("left out:", left_out := [peptide for peptide in (SHARED, HEAVY) if saved_as(mesh, peptide) != peptide])
sys.exit(bool(left_out))
