"""CTX-6, and what the fixes of G12 and U49 left. A table of Excel's calls a repeated column `characteristics[organism]2`, which is dropped with no warning.
And `2026-01-15 to 2026-06-30` is published as January. With `control`, they are spelt as those fixes expect."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library

END, TO = (".1", "/") if "control" in sys.argv else ("2", " to ")
with staged("--labs", 1) as mesh:
    head = f"characteristics[organism]\tcharacteristics[organism]{END}\tcharacteristics[collection date]\tcomment[data file]\n"
    (sheet := mesh.folder / "sdrf.tsv").write_text(f"{head}Homo sapiens\tZika virus\t2026-01-15{TO}2026-06-30\ta.raw\n")
    (file := mesh.folder / "a.mgf").write_text(library([1]))
    done = mesh.run("deposit", file, "--sdrf", sheet, "--lab", "lab-0000", "--json")
    print(done.stdout, done.stderr)
sys.exit(("Zika" not in done.stdout and "organism" not in done.stderr) or '"2026-01"' in done.stdout)
