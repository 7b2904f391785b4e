"""CTX-6: "`--sdrf` gives a file its own rows". The sheet has `batch1/A1.mgf` and `batch1/rerun/A1.mgf`. The first lies exactly there, and is refused.
With `control`, the second is in `batch2`."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library

OTHER = "batch2" if "control" in sys.argv else "batch1/rerun"
with staged("--labs", 1) as mesh:
    (sheet := mesh.folder / "sdrf.tsv").write_text(f"comment[instrument]\tcomment[data file]\nQ Exactive\tbatch1/A1.mgf\nLumos\t{OTHER}/A1.mgf\n")
    (folder := mesh.folder / "batch1").mkdir()
    (file := folder / "A1.mgf").write_text(library([1]))
    done = mesh.run("deposit", file, "--sdrf", sheet, "--lab", "lab-0000", "--json")
    print(done.returncode, done.stdout, done.stderr)
sys.exit("Q Exactive" not in done.stdout)
