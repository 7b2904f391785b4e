""""Each file is also judged by itself", and "a warning about one file begins with its name". (docs/guide/identifying.md)

One sample is of a host that the background lacks, and has two peptides that are conserved in the pathogen. Beside two samples of the right host,
it must get the warning that it gets alone, or not be `detected`. The control searches it alone."""
import tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude, fasta, identify, table, written

protein = lambda numbers: "".join(map(peptide_number, numbers))
run = lambda path, numbers: written(path, (mgf(peptide_number(each), TITLE=f"{path.stem}.{each}") for each in numbers))

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    out = Path(scratch)
    need("the library is saved", mesh.deposit(0, library([11, 12, *range(1000, 1240), *range(3000, 3120)]).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    proteins = (
        "--fasta",
        fasta(out / "pathogen.fasta", {"pathogen": protein([11, 12, 13])}),
        "--background",
        fasta(out / "human.fasta", {"human": protein(range(1000, 1240))}),
    )
    goat, people = run(out / "goat.mgf", [*range(3000, 3120), 11, 12]), [run(out / "a.mgf", range(1000, 1120)), run(out / "b.mgf", range(1120, 1240))]
    warnings = identify(mesh, out / "results", *([] if CONTROL else people), goat, *proteins)["warnings"]
    (row,) = [row for row in table(out / "results/samples.tsv") if row["file"] == str(goat)]
print("goat.mgf:", row["state"], row["reason"], row["specificity"], "\nwarnings:", warnings)
need("the two peptides are found", row["specific_peptides"] == "2")
conclude(row["state"] == "detected" and not any("background" in each for each in warnings)
         and "the pathogen is `detected`, and nothing says that 120 of this file's 122 peptides are in neither FASTA file")
