"""CTX-1, LOOKUP-1: a look-up takes the filters of a search.

A deposit's disease is `HIV; malaria`. `search --where` finds it by that value, and `lookup --where` fails with 400. With `control`, it is `HIV, malaria`."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf
from checks.harness.users import await_count
from checks.harness.verdict import need

DISEASE = "HIV, malaria" if "control" in sys.argv else "HIV; malaria"

with staged("--labs", 1) as mesh:
    (file := mesh.folder / "run.mgf").write_text(mgf("LVNELTEFAK", SEQ="LVNELTEFAK"))
    need("it is saved", mesh.run("deposit", file, "--disease", DISEASE, "--lab", "lab-0000").returncode == 0)
    await_count(mesh, "lab-0000", 1)
    flags = ["--where", f"disease={DISEASE}", "--deadline-ms", 5000]
    need("a search finds it", "LVNELTEFAK" in mesh.run("search", file, *flags).stdout)
    done = mesh.run("lookup", "LVNELTEFAK", *flags)
    print(done.stdout, done.stderr)
sys.exit("is at 1 of" not in done.stdout)
