"""CTX-6: `--sdrf` gives a file its own rows.

The sheet lists `plate1/A1.raw` as anonymized, and `plate2/A1.raw` with HIV. `plate1/A1.mgf` is published with HIV, with no warning.
With `control`, the other run is `plate2/B1.raw`."""
import json
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library

with staged("--labs", 1) as mesh:
    other = "B1" if "control" in sys.argv else "A1"
    (sheet := mesh.folder / "sdrf.tsv").write_text(f"characteristics[disease]\tcomment[data file]\nanonymized\tplate1/A1.raw\nHIV\tplate2/{other}.raw\n")
    (mesh.folder / "plate1").mkdir()
    (run := mesh.folder / "plate1" / "A1.mgf").write_text(library([1]))
    done = mesh.run("deposit", run, "--sdrf", sheet, "--lab", "lab-0000", "--json")
    print(done.stdout, done.stderr)
sys.exit("disease" in json.loads(done.stdout.splitlines()[-1]).get("context", {}))
