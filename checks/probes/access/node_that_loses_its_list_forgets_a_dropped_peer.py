"""W292. BRIEF-2, FRESH-1. A node that loses `peers.json` must still wait for a peer that was taken out of its `peers` behind a cut."""
import sys

from checks.probes.kits.dropped_node import is_stale_or_stuck

sys.exit(is_stale_or_stuck(is_swapped=False, loses="peers.json"))
