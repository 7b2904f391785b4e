"""W210. BRIEF-2, FRESH-1. A node that is cut off with a gateway, and taken out of its peer's `peers`, must give no withdrawn deposit there."""
import sys

from checks.probes.kits.dropped_node import is_stale_or_stuck

sys.exit(is_stale_or_stuck(is_swapped=False))
