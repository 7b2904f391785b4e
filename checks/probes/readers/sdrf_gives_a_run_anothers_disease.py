"""CTX-6: `--sdrf` gives a file its own rows.

The sheet lists `run0.mzML` as anonymized, and `run0.D.mzML` with HIV. The first run is published with HIV, with no warning. With `control`, the other
run is `run0.C.mzML`."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import until

CONTROL = "control" in sys.argv


def context_of(mesh, nth, sheet):
    """What run{nth}.mgf gets, and whether the curator is told of anything."""
    (mesh.folder / "sdrf.tsv").write_text(sheet)
    (file := mesh.folder / f"run{nth}.mgf").write_text(library([nth]))
    done = mesh.run("deposit", file, "--sdrf", mesh.folder / "sdrf.tsv", "--lab", "lab-0000")
    context = {} if done.returncode else until("it is listed", lambda: listed(mesh))[-1].get("context", {})
    print(repr(sheet.split("\n", 1)[1]), "gives", context, done.stderr)
    return context, done.returncode != 0 or "warning" in done.stdout + done.stderr


with staged("--labs", 1) as mesh:
    other = "run0.C.mzML" if CONTROL else "run0.D.mzML"
    context, _ = context_of(mesh, 0, f"characteristics[disease]\tcomment[data file]\nanonymized\trun0.mzML\nHIV\t{other}\n")
sys.exit("disease" in context)
