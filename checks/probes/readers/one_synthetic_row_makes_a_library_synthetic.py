"""G13. CTX-6 and CTX-1: `--sdrf` gives a file what its rows say, and a filter finds exactly the deposits that match.

Of 20 runs, the SDRF calls one `synthetic` and 19 `not synthetic`. The library of them all must not be called only `synthetic` in silence.
With `control` no run is synthetic."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import until

ROWS = "".join(f"s{nth}\tHomo sapiens\t{'not ' if nth or 'control' in sys.argv else ''}synthetic\trun{nth}.raw\n" for nth in range(20))

with staged("--labs", 1) as mesh:
    (sheet := mesh.folder / "sdrf.tsv").write_text("source name\tcharacteristics[organism]\tcharacteristics[synthetic peptide]\tcomment[data file]\n" + ROWS)
    (file := mesh.folder / "all.mgf").write_text(library(range(20)))
    done = mesh.run("deposit", file, "--sdrf", sheet, "--whole-sdrf", "--lab", "lab-0000")
    print(said := done.stdout + done.stderr)
    sys.exit(done.returncode == 0 and "warning" not in said and until("the list", lambda: listed(mesh))[0]["context"].get("origin") == "synthetic")
