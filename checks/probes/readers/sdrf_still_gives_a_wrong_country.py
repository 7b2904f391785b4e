"""CTX-6: only a recognised country leaves a place, never a wrong one.

With no warning, `CA: San Diego, USA` gives Canada, `Georgia: Atlanta, USA` Georgia, `Niger: Nigeria` Niger, and `Congo: Kinshasa` the other Congo (X2
again). Unlike in R25, the cell says which country it is. With `control`, commas stand for the colons."""
import sys

from checks.harness.scene import staged
from checks.probes.kits.sdrf import context_of

CONTROL = "control" in sys.argv

WRONG = {"CA: San Diego, USA": "CA", "Georgia: Atlanta, USA": "Georgia", "Niger: Nigeria": "Niger", "Congo: Kinshasa": "Congo"}
with staged("--labs", 1) as mesh:
    faults = []
    for nth, (place, wrong) in enumerate(WRONG.items()):
        place = place.replace(":", ",") if CONTROL else place
        context, _ = context_of(mesh, nth, f"characteristics[geographic location]\tcomment[data file]\n{place}\trun{nth}.raw\n")
        faults.append(context.get("country") == wrong)
sys.exit(any(faults))
