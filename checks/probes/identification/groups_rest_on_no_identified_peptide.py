"""identifying.md: "Proteins that hold the same identified peptides form a group". Only "In a run too small to identify anything they rest on the
confident matches and are only candidates. `has_identified_peptide` is then `false`."

The real run sml has 185 identified spectra and no identified peptide. A group with `has_identified_peptide` false is a candidate by that text, so a
warning must say so, and mzTab, which leaves candidates out, must not have it. A run with identified peptides must keep its groups in both files.
`control`: sml is left out.
"""

from checks.harness.machine import real_data
from checks.probes.kits.science_kit import CONTROL, conclude, federation, identify, library_as_fasta, only, table

faults = []
with federation() as (mesh, out):
    proteins = library_as_fasta(out / "known.fasta")
    for name, run in {"usual": "federation/queries.mgf.gz", **({} if CONTROL else {"sml": "runs/sml.mgf.gz"})}.items():
        summary = identify(mesh, out / name, real_data() / run, "--fasta", proteins)
        groups = table(out / name / "proteins.tsv")
        published = {line.split("\t")[1] for line in (out / name / "results.mztab").read_text().splitlines() if line.startswith("PRT")}
        candidates = {row["proteins"].split(";")[0] for row in groups if row["has_identified_peptide"] == "false"}
        print(
            f"{name}: {summary['identified_spectra']} spectra and {summary['identified_peptides']} peptides are identified; "
            f"{len(groups)} groups, {len(candidates)} of them with no "
            f"identified peptide; {len(published)} in mzTab; warnings: {summary['warnings']}"
        )
        if candidates and not any("protein" in warning.lower() for warning in summary["warnings"]):
            faults.append(
                f"{name}: {len(candidates)} groups have no identified peptide, no warning says so, and mzTab has {len(candidates & published)} of them"
            )
        if name == "usual" and min(len(published), len(only("has_identified_peptide", groups))) < 120:
            faults.append("the usual run has lost its groups")
conclude(*faults)
