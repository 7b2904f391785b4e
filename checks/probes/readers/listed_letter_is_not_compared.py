"""FILE-6: "A doubtful site is faulty". A list such as `2M(15.9949)` names a residue and its place, but the letter is never compared with the peptide.
A table that counts from 0 gets each modification saved on the residue before the one that it names. With `control`, it counts from 1."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, peak_lines
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved

CONTROL = "control" in sys.argv
PEPTIDE, PLACE, SHIFT = "LVTSELGEFAK", 3, 79.9663
MASSES = [RESIDUES[it] + SHIFT * (place == PLACE) for place, it in enumerate(PEPTIDE)]
IONS = sorted(round(it + PROTON, 4) for cut in range(1, len(MASSES)) for it in (sum(MASSES[:cut]), sum(MASSES[cut:]) + WATER))
QUERY = {"precursor_mz": round((sum(MASSES) + WATER) / 2 + PROTON, 5), "charge": 2, "mz": IONS, "intensity": [100] * len(IONS)}
RUN = f"BEGIN IONS\nSCANS=1\nPEPMASS={QUERY['precursor_mz']}\nCHARGE=2+\n{peak_lines(QUERY)}END IONS\n"
with staged("--labs", 1) as mesh:
    saved = is_saved(mesh, RUN, [("scan", "peptide", "modifications", "q-value"), (1, PEPTIDE, f"{PLACE + CONTROL}S({SHIFT})", 0)])
    need("the control is saved", saved or not CONTROL)
    await_count(mesh, "lab-0000", int(saved))
    print("saved as", found := [hit["peptide"] for hit in mesh.search([QUERY], deadline_ms=5000)[1]["results"][0]["hits"]])
sys.exit(any(it != "LVTS[Phospho]ELGEFAK" for it in found))
