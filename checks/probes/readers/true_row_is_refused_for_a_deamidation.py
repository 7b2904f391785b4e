"""formats.md: a peptide may show its modifications by mass. A row that is right is refused if a column of modifications seems to name
a deamidation: one with heavy oxygen, a site's probability of 0.98, or the search's settings. In the control the probability is 0.97."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import RESIDUES, peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of

RESIDUES.update(m=147.0354, n=117.031188, r=170.116761)
SCENES = {
    "control": ("Ar", {"peptide": "AR[Methyl]{}", "PTM": "AR(0.974){}"}),
    "a probability": ("Ar", {"peptide": "AR[Methyl]{}", "PTM": "AR(0.984){}"}),
    "heavy oxygen": ("An", {"modified sequence": "AN[+2.9883]{}", "modifications": "Deamidation 18O (N)"}),
    "settings": ("Am", {"modified sequence": "AM[Oxidation]{}", "variable modifications": "Oxidation (M);Deamidation (NQ)"}),
}
with staged("--labs", 1) as mesh:
    saved = {}
    for number, (name, (start, cells)) in enumerate(SCENES.items()):
        rest = peptide_number(number)
        rows = [["scan", *cells, "q-value"], [1, *(it.format(rest) for it in cells.values()), 0]]
        saved[name] = is_saved(mesh, run_of([start + rest]), rows)
print(saved)
need("control: the row is saved", saved["control"])
sys.exit(not all(saved.values()))
