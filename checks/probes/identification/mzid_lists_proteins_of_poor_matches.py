"""identifying.md: `results.mzid` has "The identified matches and their proteins".

Every DBSequence but the placeholder `unknown` must be a protein of an identified match, and each such protein must be there.
`control`: the FASTA file has only those proteins.
"""

import xml.etree.ElementTree as tree

from checks.harness.machine import real_data
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude, fasta, federation, identify, library_as_fasta, only, table

RUN = real_data() / "federation/queries.mgf.gz"
with federation() as (mesh, out):
    file = library_as_fasta(out / "known.fasta")
    identify(mesh, out / "run", RUN, "--fasta", file)
    wanted = {name for row in only("identified", table(out / "run/psms.tsv")) for name in row["proteins"].split(";") if name}
    need("proteins are found", len(wanted) > 100)
    if CONTROL:
        entries = dict(entry.split() for entry in file.read_text().split(">")[1:])
        identify(mesh, out / "run", RUN, "--fasta", fasta(out / "few.fasta", {name: entries[name] for name in sorted(wanted)}))
    listed = {each.get("accession") for each in tree.parse(out / "run/results.mzid").findall(".//{*}DBSequence")} - {"unknown"}
conclude(
    listed - wanted and f"{len(listed - wanted)} of its {len(listed)} proteins have no identified match",
    wanted - listed and f"{len(wanted - listed)} proteins are missing",
)
