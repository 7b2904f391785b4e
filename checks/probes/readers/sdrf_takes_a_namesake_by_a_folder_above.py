"""CTX-6: "`--sdrf` gives a file its own rows". The sheet has `plasma/A1.mgf`, anonymized, and `plasma/HIV/A1.mgf`. The study lies in a folder `HIV`.
`HIV/plasma/A1.mgf` is published with the other run's disease. A refusal passes too. With `control`, the study's folder has another name."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import until

with staged("--labs", 1) as mesh:
    (sheet := mesh.folder / "sdrf.tsv").write_text("characteristics[disease]\tcomment[data file]\nanonymized\tplasma/A1.mgf\nAIDS\tplasma/HIV/A1.mgf\n")
    (folder := mesh.folder / ("study" if "control" in sys.argv else "HIV") / "plasma").mkdir(parents=True)
    (file := folder / "A1.mgf").write_text(library([1]))
    done = mesh.run("deposit", file, "--sdrf", sheet, "--lab", "lab-0000")
    print(done.returncode, done.stdout, done.stderr)
    sys.exit(done.returncode == 0 and "AIDS" in str(until("it is listed", lambda: listed(mesh))[0].get("context")))
