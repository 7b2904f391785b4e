"""identifying.md: "Proteins that hold the same identified peptides form a group". outbreak.md warns that "A short peptide of a virus can also be a part
of a human protein", and its look-up "cuts each protein as trypsin does".

A real run of human milk has HSP90's LSELLR. E. coli's XdhC has those letters after a P, where trypsin does not cut. `lookup --fasta` says that no lab
holds any of its peptides, so `identify` must not report it as a protein with an identified peptide. RL36, whose tryptic peptide is in another run,
must be reported. `control`: the milk is left out.
"""

from checks.harness.machine import real_data
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, RL36, blocks, conclude, fasta, federation, identify, only, table, written

XDHC = (  # Q46801
    "MNHSETITIECTINGMPFQLHAAPGTPLSELLREQGLLSVKQGCCVGECGACTVLVDGTAIDSCLYLAAWAEGKEIRTLEGEAK"
    "GGKLSHVQQAYAKSGAVQCGFCTPGLIMATTAMLAKPREKPLTITEIRRGLAGNLCRCTGYQMIVNTVLDCEKTK"
)

with federation() as (mesh, out):
    need("no lab holds a peptide of XdhC", "no covered lab holds" in mesh.run("lookup", "--fasta", fasta(out / "one.fasta", {"XDHC_ECOLI": XDHC})).stdout)
    spectra = blocks(real_data() / "federation/queries-ions-only.mgf.gz")
    run = written(out / "run.mgf", (text for title, text in spectra.items() if not (CONTROL and title.startswith("milk"))))
    identify(
        mesh, out / "run", run, real_data() / "federation/queries.mgf.gz", "--fasta", fasta(out / "pathogen.fasta", {"XDHC_ECOLI": XDHC, "RL36_ECOLI": RL36})
    )
    groups = {row["proteins"]: row for row in only("has_identified_peptide", table(out / "run/proteins.tsv"))}
conclude(
    "XDHC_ECOLI" in groups and "XdhC is reported on {sequences}, with {unique_peptides} unique peptide".format(**groups["XDHC_ECOLI"]),
    "RL36_ECOLI" not in groups and "RL36 is not reported",
)
