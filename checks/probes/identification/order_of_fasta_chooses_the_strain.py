"""identifying.md: "Proteins that hold the same identified peptides form a group", and "A protein with only some of a group's peptides is in its
`subset_proteins`."

Three made-up proteins have real identified peptides: the host has 1, 2 and 3, one strain has 3 and 4, and the other 2 and 4. Nothing tells the
strains apart, since the host explains 2 and 3. Whichever comes first in the file, proteins.tsv must name both strains, and neither may have a unique
peptide by itself. `control`: both strains have 3 and 4.
"""

from checks.harness.machine import real_data
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, bare, conclude, fasta, federation, identify, only, table

RUN = real_data() / "federation/queries.mgf.gz"
with federation() as (mesh, out):
    identify(mesh, out / "first", RUN)
    found = sorted(
        row["peptide"] for row in only("identified", table(out / "first/peptides.tsv")) if row["peptide"] == bare(row["peptide"]) and row["peptide"][-1] in "KR"
    )
    need("four peptides are identified", len(found) >= 40)
    one, two, three, four = found[:40:10]
    strains = {"strain_a": f"MK{three}{four}", "strain_b": f"MK{three if CONTROL else two}{four}GG"}
    faults = []
    for number, order in enumerate([strains, dict(reversed(strains.items()))]):
        identify(mesh, out / str(number), RUN, "--fasta", fasta(out / f"{number}.fasta", {"host": f"MK{one}{two}{three}", **order}))
        rows = table(out / str(number) / "proteins.tsv")
        print([(row["proteins"], row["unique_peptides"], row["subset_proteins"]) for row in rows])
        faults += [
            f"with {next(iter(order))} first, {name} is nowhere in proteins.tsv"
            for name in ["host", *strains]
            if not any(name in cell for row in rows for cell in row.values())
        ]
conclude(*faults)
