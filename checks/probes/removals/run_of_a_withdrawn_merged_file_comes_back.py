"""U91, what is left. withdrawal.md: "With another table or other flags, the file is refused too". A merged MGF is saved whole, and withdrawn. With a
table of its run x alone, that is published again. With `control` the second table has both runs too."""
import sys

from checks.harness.curating import command
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    titles = {scan: f"{'x' if scan <= 30 else 'y'}.{scan}.{scan}.2" for scan in range(1, 61)}
    (file := mesh.folder / "merged.mgf").write_text("".join(mgf(peptide_number(scan), TITLE=title, SCANS=scan) for scan, title in titles.items()))

    def send(last):
        lines = "".join(f"{titles[scan]}\t{peptide_number(scan)}\n" for scan in range(1, last + 1))
        (table := mesh.folder / "all.tsv").write_text("title\tpeptide\n" + lines)
        return command(mesh, "deposit", file, "--identifications", table, "--prefiltered")

    need("it is saved and withdrawn", send(60) and command(mesh, "withdraw", 1, "--yes"))
    is_back = send(50 if "control" in sys.argv else 30)
sys.exit(is_back)
