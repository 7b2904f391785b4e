"""variants.md, VAR-1: `--variants` finds one substitution, and a row is `confident` if "more of the ions that hold the site have the shift than lack it".

Real spectra have one D replaced by N, or one E by Q. Every ion that holds the site is moved, with its isotope peaks and losses, so none lacks the shift.
Of the rows with the right shift, a margin of 12.5, a shifted ion and no known peptide, 90% must be confident. `control`: D to E and E to D instead.
"""

import random
import re

from checks.harness.verdict import need
from checks.probes.kits import science_kit as kit

SWAPS = {"D": "E", "E": "D"} if kit.CONTROL else {"D": "N", "E": "Q"}


def substitutions():
    draw = random.Random(1)
    for query in kit.held_queries():
        if places := [at for at, residue in enumerate(query[1][:-1]) if residue in SWAPS]:
            old = query[1][place := draw.choice(places)]
            yield query, place, kit.MASSES[SWAPS[old]] - kit.MASSES[old]


kit.substitutions = substitutions
with kit.federation() as (mesh, out):
    kit.identify(mesh, out / "run", kit.written(out / "run.mgf", kit.planted()), "--variants", "--fasta", kit.library_as_fasta(out / "known.fasta"))
    rows = kit.table(out / "run/variants.tsv")
rows = [row for row in rows if abs(float(row["id"].split("|")[2]) - float(row["delta_mass"])) < 0.03 and float(row["margin"]) >= 12.5]
rows = [row for row in rows if int(row["shifted_ions"]) >= 1 and row["explanation"] and not row["fasta_peptide"] and not row.get("held_peptide")]
if kit.CONTROL:  # A shift of 14 has many explanations, and the ions must also prefer one. That is another rule.
    rows = [row for row in rows if len(set(re.findall(r"[A-Z](\d+)", row["explanation"]))) == 1]
need("enough variants are found", len(rows) >= 50)
lost = sorted((row for row in rows if row["confident"] != "true"), key=lambda row: -int(row["shifted_ions"]))
print(f"{len(rows) - len(lost)} of {len(rows)} true variants are confident")
for row in lost[:4]:
    print("  not confident:", *(f"{name}={row[name]}" for name in ("id", "peptide", "explanation", "shifted_ions", "margin")))
kit.conclude(len(lost) > len(rows) / 10 and f"{len(lost)} of {len(rows)} true variants count as refuted by their ions")
