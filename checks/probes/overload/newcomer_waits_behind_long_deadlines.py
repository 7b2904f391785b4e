"""limits.md says that no single client can stop a lab for the others. A researcher with a long `deadline_ms` who has a lab to themselves may queue
for seconds on its link. The first other researcher to come then lacks the lab until that queue has drained."""
import sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import fill

with staged("--labs", 4, "--guarded", "--set", "lab.daily_budget=1000000000", "--network-faults") as mesh:
    fill(mesh)
    set_faults(mesh, slow_links(["lab-0000"], 10))
    heavy = Stream(mesh, [0], {"spectra": queries(200), "deadline_ms": 60000}, connections=64)
    time.sleep(6)
    newcomer, began = Stream(mesh, [1], {"spectra": queries(2, 1)}, rate=10, connections=12), time.monotonic()
    time.sleep(8)
    newcomer.stop()
    heavy.stop()
    for second in range(8):
        print(f"  the newcomer's second {second}: {tally(newcomer.between(began + second, began + second + 1))}")
sys.exit(good_share(newcomer.between(began, began + 3)) < 0.8)
