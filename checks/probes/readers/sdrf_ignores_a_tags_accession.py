"""CTX-6. context.md: "Where sets share channels, the tag in `modification parameters` decides."

With `NT=TMTpro16plex;AC=UNIMOD:2016`, the label is TMT10plex, with no warning. With `control`, the name is `TMTpro`."""
import sys

from checks.harness.scene import staged
from checks.probes.kits.sdrf import context_of

CONTROL = "control" in sys.argv

with staged("--labs", 1) as mesh:
    samples = "".join(f"TMT{channel}\tNT=TMTpro{'' if CONTROL else '16plex'};AC=UNIMOD:2016\trun0.raw\n" for channel in ("126", "127N"))
    context, _ = context_of(mesh, 0, "comment[label]\tcomment[modification parameters]\tcomment[data file]\n" + samples)
sys.exit(context.get("label") == "TMT10plex")
