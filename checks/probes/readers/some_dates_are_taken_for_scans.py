"""A table names a scan that the run lacks. A spectrum of the same mass has that number as the month and the day in its title, and must not get the peptide."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need

DATED = {"2024.5.5 HeLa spectrum 17": 5, "24.11.11 HeLa spectrum 17": 11, "HeLa.05.05.24 spectrum 17": 5, "2024.11.11.17.19.2": 11, "2024.11.11.1_HeLa": 11}


def is_deposited(mesh, title, scan):
    run, table, peptide = mesh.folder / "run.mgf", mesh.folder / "run.tsv", peptide_number(title)
    run.write_text(mgf(peptide, TITLE=title))
    table.write_text(f"scan\tpeptide\n{scan}\t{peptide}\n")
    return mesh.run("deposit", run, "--identifications", table, "--prefiltered", "--lab", "lab-0000").returncode == 0


with staged("--labs", 1) as mesh:
    need("a row with the right scan is deposited", is_deposited(mesh, "2024.11.11.17.17.2", 17))
    wrong = [title for title, scan in DATED.items() if is_deposited(mesh, title, scan)]
    print("the date was taken for the scan in:", wrong)
sys.exit(bool(wrong))
