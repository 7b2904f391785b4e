"""variants.md: a row is `confident` only if "no other known peptide fits as well", and `held_peptide` is "A lab's peptide that fits as well with no shift,
at this charge or the next ones. It may be the host's."

The run has unedited real spectra, and a lab holds each one's peptide at the next charge. The FASTA file and the lab also have a pathogen's homologue, which
differs in two neighbouring residues. At most 8 of the spectra may be confident variants of it. `control`: the homologue differs in one residue.
"""

import random
import re
import tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits import science_kit as kit

mass = lambda residues: sum(kit.MASSES[each] for each in residues)
labelled = lambda text, residues, z: re.sub(r"PEPMASS=\S+", f"PEPMASS={(mass(residues) + kit.WATER) / z + kit.PROTON:.5f}\nSEQ={''.join(residues)}", text)
draw, count, run, library, proteins = random.Random(2), 1 if kit.CONTROL else 2, [], [], {}
for query in kit.held_queries():
    title, residues, precursor, charge, peaks = query
    at, other = draw.randrange(len(residues) - 2), 3 if charge == 2 else charge - 1
    homologue = residues[:at] + draw.choices("GASVTLNDQEFY", k=count) + residues[at + count :]
    one = (query, at, mass(homologue) - mass(residues))
    kit.substitutions = lambda one=one: [one]
    library += [labelled(next(kit.planted()), homologue, charge), labelled(kit.block(title, precursor, other, peaks), residues, other)]
    run.append(kit.block(f"{title}|{''.join(residues)}", precursor, charge, peaks))
    proteins[f"PATHOGEN_{len(proteins)}"] = kit.bare("".join(homologue))
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    out = Path(scratch)
    need("a deposit is saved", mesh.deposit(0, "".join(library).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    kit.identify(mesh, out / "run", kit.written(out / "run.mgf", run), "--variants", "--fasta", kit.fasta(out / "pathogen.fasta", proteins))
    rows = kit.table(out / "run/variants.tsv")
need("the spectra are tried as variants", len(rows) >= 100)
false = kit.only("confident", rows)
print(f"{len(false)} of {len(run)} are confident, {sum(not row['explanation'] for row in false)} with no explanation:")
print([(row["id"], row["peptide"], row["delta_mass"], row.get("held_peptide")) for row in false[:3]])
kit.conclude(len(false) > 8 and f"{len(false)} peptides that a lab holds at the next charge are confident variants of the pathogen's")
