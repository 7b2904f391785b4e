"""EXA-3: each hit has the right peptide. A site's probability in `PTM` is read as a mass, and replaces the modification that the sequence names.
The precursors are true. A deamidated peptide is saved with +0.75, and a phosphorylated one is refused. In the control the cell is blank."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import RESIDUES, peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

RESIDUES.update(n=115.026943, s=166.998359)
SCENES = {"control": ("An", "AN[Deamidated]", ""), "light": ("An", "AN[Deamidated]", "N2(0.75)"), "heavy": ("As", "AS[Phospho]", "S2(0.984)")}
with staged("--labs", 1) as mesh:
    is_right = {}
    for number, (name, (start, written, cell)) in enumerate(SCENES.items()):
        rest = peptide_number(number)
        rows = [("scan", "peptide", "PTM", "q-value"), (1, written + rest, cell, 0)]
        saved = is_saved(mesh, run_of([start + rest]), rows) and saved_as(mesh, start + rest)
        print(name, saved)
        is_right[name] = saved == written + rest
need("control: the peptide is saved as it is written", is_right["control"])
sys.exit(not all(is_right.values()))
