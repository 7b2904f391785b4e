"""outbreak.md, of FASTA files: "A `*` ends a chain." identifying.md: a group's proteins "hold" its peptides.

In a translated genome, a stop lies in the middle of VICSAEPK. That entry must not be reported for the peptide. In another entry the peptide follows
two stops, and mzTab must place it where `lookup --fasta` does. `control`: the entries have no stops.
"""

import csv

from checks.harness.machine import real_data
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, RL36, conclude, fasta, federation, identify, table

proteins = {"cut_by_a_stop": RL36.replace("VICSAEPK", "VICSGAEPK" if CONTROL else "VICS*AEPK"), "whole": ("GGAAGG" if CONTROL else "GG*AA*") + RL36}
with federation() as (mesh, out):
    file = fasta(out / "frames.fasta", proteins)
    need("the look-up runs", mesh.run("lookup", "--fasta", file, "-o", out / "held.tsv").returncode == 0)
    looked_up = {(row["protein"], row["start"]) for row in table(out / "held.tsv") if row["sequence"] == "VICSAEPK"}
    need("the look-up finds it in one entry", looked_up == {("whole", "31")})
    identify(mesh, out / "run", real_data() / "federation/queries-ions-only.mgf.gz", "--fasta", file)
    reported = [name for row in table(out / "run/proteins.tsv") for name in row["proteins"].split(";")]
    identify(mesh, out / "one", real_data() / "federation/queries-ions-only.mgf.gz", "--fasta", fasta(out / "one.fasta", {"whole": proteins["whole"]}))
    lines = (line for line in (out / "one/results.mztab").read_text().splitlines() if line.startswith(("PSH", "PSM")))
    starts = {row["start"] for row in csv.DictReader(lines, delimiter="\t") if row["accession"] == "whole"}
conclude(
    "cut_by_a_stop" in reported and "an entry is reported for a peptide that spans its stop",
    "whole" not in reported and "the whole entry is not reported",
    starts != {"31"} and f"mzTab starts the peptide at {starts}, and the look-up at 31",
)
