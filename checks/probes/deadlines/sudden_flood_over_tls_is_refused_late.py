"""promises.md: a full gateway refuses "at once", and by the deadline.

The scene of `starved_gateway_past_its_limit_over_tls`, in which the refusals of the first two seconds count too. The researchers then have no connections
yet."""
import runpy
import sys

sys.argv.append("from-the-start")
runpy.run_module("checks.probes.deadlines.starved_gateway_past_its_limit_over_tls", run_name="__main__", alter_sys=True)
