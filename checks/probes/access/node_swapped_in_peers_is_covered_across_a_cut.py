"""W210. BRIEF-2, FRESH-1. A new node takes the place of one that is cut off with a gateway. The old one must give no withdrawn deposit there."""
import sys

from checks.probes.kits.dropped_node import is_stale_or_stuck

sys.exit(is_stale_or_stuck(is_swapped=True))
