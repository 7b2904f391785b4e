"""promises.md: "Five seconds after a fault ends, its labs are covered again, if the directory has a majority."

A lab starts, and learns that a year's deposits at one a minute have been retired. From five seconds after it is first covered, it must be in every answer.
With `control` a thousand have been retired."""
import sys
import time
from collections import Counter

from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import need, until
from checks.probes.kits.long_service import age

DEPOSITS = 1000 if "control" in sys.argv else 525_600

with staged("--labs", 1) as mesh:
    need("a deposit is saved", mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
    age(mesh, mesh.nodes("lab"), 2, DEPOSITS, how="retired")
    until("the lab is covered", lambda: mesh.ask("PEPTIDEWWK")[1]["covered"] == {"lab-0000": DEPOSITS})
    time.sleep(5)
    seen, end = Counter(), time.monotonic() + 20
    while time.monotonic() < end:
        found, coverage = mesh.ask("PEPTIDEWWK")
        seen["covered" if found else coverage["missing"].get("lab-0000", "refused")] += 1
        time.sleep(0.02)
    print(dict(seen))
sys.exit(set(seen) != {"covered"})
