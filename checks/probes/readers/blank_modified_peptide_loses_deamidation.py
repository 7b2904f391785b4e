"""formats.md: a modification "is never dropped". Where the modified peptide is blank the plain one is used, but `modification_info`
is not read beside a column of modified peptides. So a deamidated peptide is saved as the unmodified one."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import RESIDUES, mgf, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

RESIDUES["n"] = RESIDUES["N"] + 0.984016
with staged("--labs", 1) as mesh:
    def saved(number, peptide, column):
        run, table = mesh.folder / "run.mgf", mesh.folder / "run.tsv"
        run.write_text(mgf(peptide, SCANS=1) + mgf(other := "A" * number + "EFVEVTK", SCANS=2))
        table.write_text(f"scan\tpeptide\tmodified peptide\t{column}\n1\t{peptide.upper()}\t\t3N(0.984016)\n2\t{other}\t{other}\t\n")
        if mesh.run("deposit", run, "--identifications", table, "--prefiltered", "--lab", "lab-0000").returncode:
            return []
        await_count(mesh, "lab-0000", number)
        print(column, hits := [it["peptide"] for it in mesh.search([spectrum_of(peptide)], deadline_ms=5000)[1]["results"][0]["hits"]])
        return hits

    need("control: under another name the column is read", "AENGEVTK" not in saved(1, "AEnGEVTK", "modifications"))
    sys.exit("LVNGLTEFAK" in saved(2, "LVnGLTEFAK", "modification_info"))
