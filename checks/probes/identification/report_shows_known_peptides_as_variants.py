"""identifying.md, of report.html: "Open this first". variants.md, of a row with a `fasta_peptide`: "The spectrum is then probably no new variant".

In real runs, many confident candidates are unchanged peptides of the FASTA file, such as hnRNP A1's RGFAFVTFDDHDSVDK, given as `T13->S` of hnRNP
A3's. variants.tsv names that peptide. The report's row must name it too, or be left out. It must still show the candidates that have none. `control`:
the FASTA file lacks those peptides.
"""

import re

from checks.harness.machine import real_data
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude, fasta, federation, identify, library_as_fasta, only, table

KNOWN = ["RGFAFVTFDDHDSVDK", "AVLFCLSDDK", "ELISNASDALEK", "AGTQIENIEEDFR"]  # Each is of a human protein in Swiss-Prot.

with federation() as (mesh, out):
    file = library_as_fasta(out / "known.fasta")
    held = [peptide for peptide in file.read_text().split()[1::2] if not any(each in peptide for each in KNOWN)]
    fasta(file, {f"P{number}": peptide for number, peptide in enumerate(held if CONTROL else held + KNOWN)})
    identify(mesh, out / "run", real_data() / "federation/queries.mgf.gz", "--variants", "--fasta", file)
    rows = table(out / "run/variants.tsv")
    shown = {
        cells[0]: " ".join(cells)
        for row in (out / "run/report.html").read_text().partition("Candidate variants")[2].split("<tr>")
        if (cells := re.split("<td[^>]*>", row)[1:])
    }
known = [row for row in rows if row["fasta_peptide"] in KNOWN]
need("the FASTA file's peptides are found", CONTROL or len(known) >= 3)
unmarked = [
    f"{row['peptide']} {row['explanation']} is {row['fasta_peptide']}" for row in known if row["id"] in shown and row["fasta_peptide"] not in shown[row["id"]]
]
others = sum(row["id"] in shown for row in only("confident", rows) if not row["fasta_peptide"])
conclude(unmarked and f"the report shows as variants, with no remark: {unmarked}", others < 4 and f"the report shows only {others} other candidates")
