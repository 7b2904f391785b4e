"""An entry has its spectrum's peptide. FragPipe's open search names a deamidation only in `Delta Mass` and `Observed Modifications`.
The row must be refused, or be saved with it, and not as the unmodified peptide."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import await_count, listed
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved

PLAIN, DEAMIDATED = "SLGNGVEFTDLK", "SLGDGVEFTDLK"
HEADER = ("Spectrum", "Peptide", "Charge", "Calculated Peptide Mass", "Delta Mass", "Assigned Modifications", "Observed Modifications")

with staged("--labs", 1) as mesh:
    own_mz = spectrum_of(PLAIN)["precursor_mz"]
    row = ("run.00001.00001.2", PLAIN, 2, 2 * (own_mz - 1.007276))
    need("control: the unmodified one is saved", is_saved(mesh, mgf(PLAIN, SCANS=1), [HEADER, (*row, 0, "", "")], "--prefiltered"))
    if is_saved(mesh, mgf(DEAMIDATED, SCANS=1), [HEADER, (*row, 0.984, "", "Mod1: Deamidation")], "--prefiltered"):
        await_count(mesh, "lab-0000", len(listed(mesh)))
        query = {**spectrum_of(DEAMIDATED), "precursor_mz": own_mz}
        hits = mesh.search([query], deadline_ms=5000)[1]["results"][0]["hits"]
        print(found := [hit["peptide"] for hit in hits if hit["score"] > 0.95])
        sys.exit(PLAIN in found)
