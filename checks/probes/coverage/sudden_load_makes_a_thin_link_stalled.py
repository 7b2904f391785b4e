"""A reason in `missing` is true. A lab on a link of 0.5 Mbit/s suddenly gets 120 batches of 40 spectra a second. It answers all the time, so it may be
`overloaded`, but never `stalled`. With `control` its link is not thin."""
import sys
import time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally
from checks.harness.users import fill

with staged("--labs", 4, "--network-faults", "--set", "lab.daily_budget=1000000000") as mesh:
    fill(mesh)
    set_faults(mesh, "" if "control" in sys.argv else slow_links(["lab-0000"], 0.5))
    stream = Stream(mesh, [0], {"spectra": queries(40)}, rate=120, connections=120)
    time.sleep(6)
    stream.stop()
print(seen := tally(stream.outcomes))
sys.exit(any("stalled" in word for word in seen))
