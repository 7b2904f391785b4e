"""CTX-6: only a recognised country leaves a place, never a wrong one.

With no warning, `CA: San Diego, USA` gives Canada, `Georgia: Atlanta, USA` Georgia, `Niger: Nigeria` Niger, and `Congo: Kinshasa` the other Congo (X2
again). Unlike in R25, the cell says which country it is. With `control`, commas stand for the colons."""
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


WRONG = {"CA: San Diego, USA": "CA", "Georgia: Atlanta, USA": "Georgia", "Niger: Nigeria": "Niger", "Congo: Kinshasa": "Congo"}
with staged("--labs", 1) as mesh:
    faults = []
    for nth, (place, wrong) in enumerate(WRONG.items()):
        place = place.replace(":", ",") if CONTROL else place
        context, _ = context_of(mesh, nth, f"characteristics[geographic location]\tcomment[data file]\n{place}\trun{nth}.raw\n")
        faults.append(context.get("country") == wrong)
sys.exit(any(faults))
