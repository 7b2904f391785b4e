"""CTX-6: "`--sdrf` gives a file its own rows". The sheet has `controls/raw/A1.raw`, anonymized, and `patients/mgf/A1.mgf`, with HIV.
`controls/mgf/A1.mgf` is published with HIV. A refusal passes too. With `control`, the file lies beside its raw file."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import until

with staged("--labs", 1) as mesh:
    (sheet := mesh.folder / "sdrf.tsv").write_text("characteristics[disease]\tcomment[data file]\nanonymized\tcontrols/raw/A1.raw\nHIV\tpatients/mgf/A1.mgf\n")
    (folder := mesh.folder / "controls" / ("raw" if "control" in sys.argv else "mgf")).mkdir(parents=True)
    (file := folder / "A1.mgf").write_text(library([1]))
    done = mesh.run("deposit", file, "--sdrf", sheet, "--lab", "lab-0000")
    print(done.returncode, done.stdout, done.stderr)
    sys.exit(done.returncode == 0 and "HIV" in str(until("it is listed", lambda: listed(mesh))[0].get("context")))
