"""FILE-8: only first-rank targets are deposited, and of several matches for one spectrum "the lowest q-value wins".
MS-GF+ has no column of ranks. If its best match is left out by a check, the runner-up is saved in its place.
With `control`, the table also has a column `rank`."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, mgf, peak_lines, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved

BEST, SECOND, OTHERS = "LVTNELGEFAK", "LVTDLEGEFAK", [peptide_number(number) for number in range(3500, 3504)]
# The spectrum is of BEST with a deamidation, which the engine took for an isotope peak. SECOND is a homologue with two residues swapped.
MASSES = [RESIDUES[it] for it in BEST.replace("N", "D")]
IONS = sorted(round(it + PROTON, 4) for cut in range(1, len(MASSES)) for it in (sum(MASSES[:cut]), sum(MASSES[cut:]) + WATER))
QUERY = {"precursor_mz": round((sum(MASSES) + WATER) / 2 + PROTON, 5), "charge": 2, "mz": IONS, "intensity": [100] * len(IONS)}
RUN = f"BEGIN IONS\nSCANS=1\nPEPMASS={QUERY['precursor_mz']}\nCHARGE=2+\n{peak_lines(QUERY)}END IONS\n"
RUN += "".join(mgf(it, SCANS=scan) for scan, it in enumerate(OTHERS, 2))
ROWS = [("#SpecFile", "SpecID", "ScanNum", "Charge", "Peptide", "Protein", "SpecEValue", "QValue", "rank"),
        ("run.mgf", "index=0", 1, 2, BEST, "P1", 1e-15, 0, 1), ("run.mgf", "index=0", 1, 2, SECOND, "P2", 1e-10, 0.008, 2),
        *(("run.mgf", f"index={scan - 1}", scan, 2, it, "P3", 1e-15, 0, 1) for scan, it in enumerate(OTHERS, 2))]
with staged("--labs", 1) as mesh:
    need("the run is saved", is_saved(mesh, RUN, [row if "control" in sys.argv else row[:-1] for row in ROWS]))
    await_count(mesh, "lab-0000", 1)
    print("the spectrum is saved as", found := [hit["peptide"] for hit in mesh.search([QUERY], deadline_ms=5000)[1]["results"][0]["hits"]])
sys.exit(SECOND in found)
