"""promises.md: every answer arrives by its deadline or is refused, though "any node may ... pause ... and any clock may jump". A gateway's machine is
suspended for 3 s while a batch waits for a lab. Only its boot clock shows that the deadline has passed. Needs `cc`."""
import sys

from checks.harness.verdict import need
from checks.probes.kits.freezes import status_after_freeze

need("the control, whose clocks run on, is refused", status_after_freeze(0) == 503)
sys.exit(status_after_freeze(2) == 200)
