"""guide/sizing.md has the operator mount a tmpfs for the index. Our unit makes all but the node's own folder read-only, so either it must let the node write
there, or the guide must say how. This only reads both files. With `control` the unit protects nothing."""
import re
import sys

from checks.harness.machine import ROOT
from checks.harness.verdict import need

guide, unit = (ROOT / "docs/guide/sizing.md").read_text(), "" if "control" in sys.argv else (ROOT / "deploy/spectramesh@.service").read_text()
need("the guide mounts a tmpfs", mount := re.search(r"(?m)^mount -t tmpfs .* (/\S+)$", guide))
writable = [path.lstrip("-") for line in re.findall(r"(?m)^ReadWritePaths=(.*)", unit) for path in line.split()]
print(f"the guide mounts {mount[1]}, and the unit lets the node write to {writable}")
sys.exit("ProtectSystem=strict" in unit and not mount[1].startswith(tuple(writable)) and "ReadWritePaths" not in guide)
