"""U96. withdrawal.md: "With another table or other flags, the file is refused too, until you add --replace=NUMBER".
A reading by a wrong column is withdrawn, and
corrected with --replace=1. The first command is repeated after the table has grown. It must not be saved. With `control` there is no correction."""
import sys

from checks.harness.curating import command
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    peptides = [peptide_number(scan) for scan in range(1, 41)]
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(it, SCANS=scan) for scan, it in enumerate(peptides, 1)))

    def send(rows, column, *flags):
        lines = "".join(f"{scan}\t{it[1] + it[0] + it[2:]}\t{it}\n" for scan, it in enumerate(peptides[:rows], 1))
        (table := mesh.folder / "run.tsv").write_text("scan\tSecond\tBest\n" + lines)
        return command(mesh, "deposit", file, "--identifications", table, "--prefiltered", "--column", f"peptide={column}", *flags)

    need("it is saved and withdrawn", send(30, "Second") and command(mesh, "withdraw", 1, "--yes"))
    need("it is corrected", "control" in sys.argv or send(30, "Best", "--replace=1"))
    is_back = send(31, "Second")
sys.exit(is_back)
