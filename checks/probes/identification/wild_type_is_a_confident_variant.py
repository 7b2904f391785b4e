"""variants.md: `--variants` finds "a library's peptide that differs from it by one substitution or modification", and "Keep the rows of
`results/variants.tsv` in which `confident` is `true`". Of `first_site` to `last_site`: "The ions allow all".

Real spectra of peptides that the labs hold keep all their peaks, and only the precursor is another isotope peak (-1 or +3), as instruments choose now
and then. At most 8 of those may be confident variants. Two real spectra are not edited at all: their b ions from the claimed site on have no shift
(model-labelled, from the peaks). Neither may be a confident substitution. Planted variants must still be found. `control`: the precursors are right,
and the two are left out.
"""

from checks.harness.machine import real_data
from checks.probes.kits.science_kit import (
    CONTROL,
    ISOTOPE,
    block,
    blocks,
    conclude,
    count_planted,
    federation,
    held_queries,
    identify,
    library_as_fasta,
    only,
    planted,
    table,
    written,
)

REFUTED = {"gleams_b.103": "N5->E", "hek293_velos_4.106": "Q4->K"}

wild = [
    block(f"wild|{title}|{step}", precursor + step * ISOTOPE / charge, charge, peaks)
    for title, _, precursor, charge, peaks in held_queries()
    for step in ((0, 1) if CONTROL else (-1, 3))
]
real = [text for title, text in blocks(real_data() / "federation/queries.mgf.gz").items() if title in REFUTED and not CONTROL]
with federation() as (mesh, out):
    identify(mesh, out / "run", written(out / "run.mgf", [*wild, *real, *planted()]), "--variants", "--fasta", library_as_fasta(out / "known.fasta"))
    rows = only("confident", table(out / "run/variants.tsv"))
false = [row for row in rows if row["id"].startswith("wild|")]
refuted = [f"{row['id']}: {row['peptide']} {row['explanation']}" for row in rows if REFUTED.get(row["id"], "none") in row["explanation"]]
print(
    f"{len(false)} of {len(wild)} wild-type spectra are confident variants, such as {[row['explanation'] for row in false[:6]]}; "
    f"{count_planted(rows)} planted ones are found"
)
conclude(
    len(false) > 8 and f"{len(false)} wild-type spectra are confident variants (at most 8)",
    refuted and f"unedited: {refuted}",
    count_planted(rows) < 160 and "too few planted variants are found (at least 160)",
)
