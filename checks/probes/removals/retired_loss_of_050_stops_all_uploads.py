"""HA3. The scene of TH2 under the last release, which goes on taking files. After its upgrade, the lab must still take an unrelated library."""
import runpy
import sys

sys.argv.append("upgraded")
runpy.run_module("checks.probes.removals.withdrawing_a_retired_loss_stops_all_uploads", run_name="__main__")
