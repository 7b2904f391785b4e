"""checks/promises/promises.md, LIV-2: "Losing one aggregator costs no coverage, apart from batches with too little time left for a second trip".
One leaf loses its links to three of six idle labs for 0.8 s, eight times, 0.6 s apart. Its twin and all the labs are sound throughout.
The control is one such cut that lasts as long as all eight. With `slowly` as an argument there are 10 batches a second, and not 100."""
import sys, time

from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally, word
from checks.harness.users import fill
from checks.harness.verdict import need

with staged("--labs", 6, "--network-faults", "--researchers", 8, "--set", "lab.daily_budget=1000000000") as mesh:
    fill(mesh)
    cut = cuts([node for node in mesh.nodes("aggregator") if node["name"].startswith("leaf")][:1], mesh.nodes("lab")[:3])
    stream = Stream(mesh, range(8), {"spectra": queries(1)}, rate=10 if "slowly" in sys.argv else 100, connections=100)
    time.sleep(3)

    def play(times, seconds):
        began = time.monotonic()
        for _ in range(times):
            set_faults(mesh, cut)
            time.sleep(seconds)
            set_faults(mesh)
            time.sleep(0.6)
        ended = time.monotonic()
        time.sleep(6)
        outcomes = stream.between(began, ended)
        early = [each for each in outcomes if word(each).startswith("lacks") and each.took < 0.5]
        print(f"{times} cuts of {seconds} s: {tally(outcomes)}; {len(early)} lacked a lab with half of their time left"
              + (f", the first at {min(each.sent for each in early) - began:.1f} s" if early else ""))
        return early

    need("one cut costs nothing", not play(1, 10.6))
    lacking = play(8, 0.8)
    stream.stop()
sys.exit(bool(lacking))
