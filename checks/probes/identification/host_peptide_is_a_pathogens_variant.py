"""variants.md: "A new strain's peptide may differ from the one that labs hold by one residue", `--variants --fasta virus.fasta`, and "Keep the rows ...
in which `confident` is `true`".

The real spectrum gleams_b.239 is human HSP70's IINEPTAAAIAYGLDR (Comet's label). A lab holds that very peptide, at another charge. With a part of E.
coli's DnaK as the FASTA file, it must not be a confident variant of DnaK, unless its row names the peptide that labs hold. Planted variants must
still be found. `control`: the run lacks that spectrum.
"""

from checks.harness.machine import real_data
from checks.harness.verdict import need
from checks.probes.kits.science_kit import (
    CONTROL,
    blocks,
    conclude,
    count_planted,
    fasta,
    federation,
    identify,
    library_as_fasta,
    only,
    planted,
    table,
    written,
)

TITLE, HOST = "gleams_b.239", "IINEPTAAAIAYGLDR"
DNAK = "MKKTAEDYLGEPVTEAVITVPAYFNDAQRQATKDAGRIAGLEVKRIINEPTAAALAYGLDKGTGNRTIAVYDLGGGTFDISIIEIDEVDGEK"  # of UniProt P0A6Y8

need(
    "its label", any((row["title"], row["peptide"].replace("L", "I")) == (TITLE, HOST.replace("L", "I")) for row in table(real_data() / "federation/truth.tsv"))
)
spectra = [
    text for title, text in blocks(real_data() / "federation/queries.mgf.gz").items() if title.startswith("gleams_b.") and not (CONTROL and title == TITLE)
]
with federation() as (mesh, out):
    need("a lab holds the host's peptide", "is at 0 of" not in mesh.run("lookup", HOST).stdout)
    identify(mesh, out / "run", written(out / "run.mgf", spectra), "--variants", "--fasta", fasta(out / "pathogen.fasta", {"DNAK_ECOLI": DNAK}))
    rows = only("confident", table(out / "run/variants.tsv"))
    identify(mesh, out / "planted", written(out / "planted.mgf", planted()), "--variants", "--fasta", library_as_fasta(out / "known.fasta"))
    found = count_planted(table(out / "planted/variants.tsv"))
claims = [
    row for row in rows if row["id"] == TITLE and "DNAK_ECOLI" in row["proteins"] and HOST.replace("I", "L") not in " ".join(row.values()).replace("I", "L")
]
conclude(
    *(f"the host's peptide is a confident variant of {row['proteins']}: {row['peptide']}, {row['explanation']}" for row in claims),
    found < 160 and f"only {found} planted variants are found (at least 160)",
)
