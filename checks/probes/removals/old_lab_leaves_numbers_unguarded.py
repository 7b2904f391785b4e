"""Q11. "A withdrawal never hits another file."

The scene of `level_16_leaves_earlier_numbers_unguarded`, with a lab that stays on 0.3.0. With `control` the lab is upgraded."""
import runpy
import sys

if "control" not in sys.argv:
    sys.argv.append("old_lab")
runpy.run_module("checks.probes.removals.level_16_leaves_earlier_numbers_unguarded")
