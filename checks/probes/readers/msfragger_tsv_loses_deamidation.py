"""formats.md: a modification "is never dropped", and "Modifications in another notation make the match a problem".
MSFragger's TSV has a bare `peptide`, and its modifications in `modification_info`, which is not read. A deamidated peptide is
within 4 Da of the bare one, so it is saved, without a warning, as the unmodified peptide."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, mgf, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

RESIDUES["n"] = RESIDUES["N"] + 0.984016

with staged("--labs", 1) as mesh:
    def saved(number, peptide, column):
        run, table, query = mesh.folder / "run.mgf", mesh.folder / "run.tsv", spectrum_of(peptide)
        run.write_text(mgf(peptide, SCANS=1))
        table.write_text(f"scannum\tprecursor_neutral_mass\tcharge\thit_rank\tpeptide\tprotein\t{column}\thyperscore\texpectscore\n"
                         f"1\t{(query['precursor_mz'] - PROTON) * 2:.4f}\t2\t1\t{peptide.upper()}\tsp|P02769|ALBU_BOVIN\t3N(0.984016)\t40.1\t1e-9\n")
        print((done := mesh.run("deposit", run, "--identifications", table, "--prefiltered", "--lab", "lab-0000")).returncode, done.stdout, done.stderr)
        if done.returncode:
            return ""
        await_count(mesh, "lab-0000", number)
        print(f"with {column}:", hit := mesh.search([query], deadline_ms=5000)[1]["results"][0]["hits"][0]["peptide"])
        return hit

    need("control: under another name the column is read", saved(1, "AEnGEVTK", "modifications") == "AEN[Deamidated]GEVTK")
    sys.exit(saved(2, "LVnGLTEFAK", "modification_info") == "LVNGLTEFAK")
