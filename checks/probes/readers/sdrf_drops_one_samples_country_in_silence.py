"""CTX-6. context.md: if a place is unclear, "the deposit gets no country, and you get a warning".

A run has two samples, from `Kenya: Kisumu` and from `Georgia, Tbilisi` (or `UG, Gulu`). Its context says only Kenya, with no warning, so a filter for
the other country misses it. With `control`, a colon follows the second country."""
import sys

from checks.harness.scene import staged
from checks.probes.kits.sdrf import context_of

CONTROL = "control" in sys.argv

with staged("--labs", 1) as mesh:
    faults = []
    for nth, place in enumerate(["Georgia, Tbilisi", "UG, Gulu"]):
        samples = "".join(f"{it}\trun{nth}.raw\n" for it in ("Kenya: Kisumu", place.replace(",", ":") if CONTROL else place))
        context, is_told = context_of(mesh, nth, "characteristics[geographic location]\tcomment[data file]\n" + samples)
        faults.append("|" not in context.get("country", "") and not is_told)
sys.exit(any(faults))
