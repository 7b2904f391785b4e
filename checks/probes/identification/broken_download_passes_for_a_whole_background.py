"""studies.md: `detected` means "Report it". outbreak.md: a peptide that the background has "counts only in the column `background`".

When a download from UniProt's stream breaks, it still has the status 200, and its text ends with a sentence that says so. Such a file is given as the
background of a sample that has only the host's protein. It must be refused, or raise a warning. With `control`, the download is whole."""
import csv
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need

protein = lambda name, numbers: f">{name}\nMK{''.join(map(peptide_number, numbers))}\n"
with staged("--labs", 1) as mesh:
    need("the library is saved", mesh.deposit(0, library(range(30)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    virus, host, swab = (mesh.folder / name for name in ("virus.fasta", "host.fasta", "swab.mgf"))
    virus.write_text(protein("VIRUS", [0, 1, 2, 20, 21]))
    rest = protein("HOST_2", range(5)) if "control" in sys.argv else "\n\nError encountered when streaming data. Please try again later.\n"
    host.write_text(protein("HOST_1", range(5, 20)) + rest)
    swab.write_text("".join(mgf(peptide_number(number), TITLE=number) for number in range(20)))
    done = mesh.run("identify", swab, "--fasta", virus, "--background", host, "-o", mesh.folder / "results")
    print(said := (done.stdout + done.stderr).replace(f"{mesh.folder}/", ""))
    states = []
    if done.returncode == 0:
        with open(mesh.folder / "results/samples.tsv") as samples:
            states = [(row["proteins"], row["state"], row["specificity"]) for row in csv.DictReader(samples, delimiter="\t")]
    print("exit", done.returncode, states)
    need("only the background can be refused", done.returncode == 0 or "background" in said)
sys.exit(any(state[1] == "detected" for state in states) and "Error encountered" not in said and "host.fasta" not in said)
