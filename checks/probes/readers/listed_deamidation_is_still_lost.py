"""formats.md: a match's modifications come from `modification_info` or `PTM`. In three kinds of table a deamidation that is listed there is
passed over, and the peptide is saved without it and without an error. The control has only a plain peptide and the list."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import RESIDUES, peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

RESIDUES.update(m=147.0354, n=115.026943)
LIST = "2M(15.9949), 3N(0.984016)"
SCENES = {
    "control": {"scan": 1, "peptide": "AMN{}", "modification_info": LIST},
    "beside a modified peptide": {"scan": 1, "peptide": "AMN{}", "modified peptide": "AM[147]N{}", "modification_info": LIST},
    "beside Label and ScanNr": {"ScanNr": 1, "Label": 1, "peptide": "AM[Oxidation]N{}", "modification_info": "3N(0.984016)"},
    "beside another modification": {"scan": 1, "peptide": "AM[Oxidation]N{}", "PTM": "Deamidation"},
}
with staged("--labs", 1) as mesh:
    saved = {}
    for number, (name, cells) in enumerate(SCENES.items()):
        rest = peptide_number(number)
        rows = [[*cells, "q-value"], [*(str(it).format(rest) for it in cells.values()), 0]]
        saved[name] = is_saved(mesh, run_of(["Amn" + rest]), rows) and saved_as(mesh, "Amn" + rest)
        print(name, saved[name])
need("control: the list is read", "Deamidated" in (saved["control"] or ""))
sys.exit(any(it and "Deamidated" not in it for it in saved.values()))
