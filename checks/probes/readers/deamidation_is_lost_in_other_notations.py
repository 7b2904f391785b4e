"""formats.md: a match's modifications come from its table's list. A listed deamidation is lost without an error if the peptide shows another one,
or if the list writes it in a way that the check does not know. In the control the list calls it by name, and the row is not saved without it."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import RESIDUES, peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

RESIDUES.update(m=147.0354, n=115.026943, r=157.085127)
SCENES = {
    "control": ("Amn", {"peptide": "AM[Oxidation]N{}", "PTM": "Deamidation"}),
    "one of two": ("Ann", {"modified peptide": "AN[115]N{}", "modification_info": "2N(0.984016), 3N(0.984016)"}),
    "by accession": ("Amn", {"modified peptide": "AM[Oxidation]N{}", "modifications": "3-UNIMOD:7"}),
    "after its site": ("Amn", {"modified peptide": "AM[147]N{}", "PTM": "M2(15.995); N3(0.984)"}),
    "of arginine": ("Amr", {"peptide": "AM[Oxidation]R{}", "PTM": "Citrullination"}),
}
with staged("--labs", 1) as mesh:
    is_lost = {}
    for number, (name, (start, cells)) in enumerate(SCENES.items()):
        rest = peptide_number(number)
        rows = [["scan", *cells, "q-value"], [1, *(it.format(rest) for it in cells.values()), 0]]
        saved = is_saved(mesh, run_of([start + rest]), rows) and saved_as(mesh, start + rest)
        print(name, saved)
        is_lost[name] = bool(saved) and saved.count("[") < 2
need("control: that one is not lost", not is_lost["control"])
sys.exit(any(is_lost.values()))
