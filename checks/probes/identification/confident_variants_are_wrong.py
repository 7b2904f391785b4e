"""variants.md: "Keep the rows of `results/variants.tsv` in which `confident` is `true`".

Real spectra have one residue replaced. Of those that are confident variants, at most 1% may have another peptide, shift or site.
`control`: the spectra are made up, with all their b and y ions and no noise.
"""
from checks.harness.machine import real_data
from checks.harness.verdict import need
from checks.probes.kits.science_kit import (
    CONTROL, MASSES, PROTON, WATER, bare, block, conclude, federation, identify, library_as_fasta, only, planted, substitutions, table, written,
)


def ideal(title, residues, charge, place, change):
    masses = [MASSES[each] + change * (nth == place) for nth, each in enumerate(residues)]
    ions = [(ion + PROTON, 100) for cut in range(1, len(masses)) for ion in (sum(masses[:cut]), sum(masses[cut:]) + WATER)]
    return block(f"planted|{title}|", (sum(masses) + WATER) / charge + PROTON, charge, ions)


def fault_of(row):
    residues, _, place, change = truth[row["id"].split("|")[1]]
    if bare(row["peptide"]).replace("I", "L") != bare("".join(residues)).replace("I", "L"):
        return "another peptide"
    if row["peptide"].replace("I", "L") != "".join(residues).replace("I", "L"):
        return None  # Another shift of another modified form can be the same peptide.
    if abs(float(row["delta_mass"]) - change) > 0.03:
        return "another shift"
    return int(row["site"]) != place + 1 and "another site"


need("there are real spectra", real_data())
truth = {title: (residues, charge, place, change) for (title, residues, _, charge, _), place, change in substitutions()}
with federation() as (mesh, out):
    run = written(out / "run.mgf", [ideal(title, *known) for title, known in truth.items()] if CONTROL else planted())
    identify(mesh, out / "run", run, "--variants", "--fasta", library_as_fasta(out / "known.fasta"))
    rows = only("confident", table(out / "run/variants.tsv"))
need(f"{len(rows)} variants are enough", len(rows) >= 100)
wrong = [f"{row['id']}: {row['peptide']} {row['explanation']}, {fault}" for row in rows if (fault := fault_of(row))]
print(*wrong, f"{len(rows)} are confident", sep="\n")
conclude(len(wrong) > 0.01 * len(rows) and f"{len(wrong)} of them are wrong")
