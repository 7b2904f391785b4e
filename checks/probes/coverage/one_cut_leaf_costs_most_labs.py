"""checks/promises/promises.md, LIV-2: "Losing one aggregator costs no coverage, apart from batches with too little time left for a second trip".
One leaf loses its links to its 32 idle labs, once, for 3 s. Its twin and all the labs are sound throughout.
The controls are the same load without the cut, and the same cut at 10 batches a second."""
import sys, time

from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally, word
from checks.harness.users import fill
from checks.harness.verdict import need

with staged("--labs", 32, "--network-faults", "--researchers", 8, "--set", "lab.daily_budget=1000000000") as mesh:
    fill(mesh)
    cut = cuts([node for node in mesh.nodes("aggregator") if node["name"].startswith("leaf")][:1], mesh.nodes("lab"))

    def play(rate, faults):
        stream = Stream(mesh, range(8), {"spectra": queries(1)}, rate=rate, connections=rate)
        time.sleep(3)
        began = time.monotonic()
        set_faults(mesh, faults)
        time.sleep(3)
        set_faults(mesh)
        time.sleep(3)
        stream.stop()
        outcomes = stream.between(began, began + 3)
        early = [each for each in outcomes if word(each).startswith("lacks") and each.took < 0.5]
        print(f"{rate} a second, {'cut' if faults else 'no cut'}: {tally(outcomes)}; {len(early)} lacked up to {max((len(each.missing) for each in early), default=0)} labs with half of their time left")
        return early

    need("the load alone costs nothing", not play(300, ""))
    need("the cut alone costs nothing", not play(10, cut))
    sys.exit(bool(play(300, cut)))
