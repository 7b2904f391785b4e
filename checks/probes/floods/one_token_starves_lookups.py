"""limits.md: "No single client can stop ... a lab for the others"; only "several tokens together" may keep other researchers' costly searches slow. A lab gives
its costly threads to each job in turn and not to each researcher, and one token may have 256 jobs at each gateway. So one researcher's open searches
make every other researcher's look-up miss the lab, as `deadline`."""
import sys, time
from collections import Counter

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally
from checks.harness.verdict import unstaged

with staged("--labs", 1, "--lab-sizes", 2000000, "--set", "lab.search_threads=4") as mesh:
    def look_ups():
        outcomes = Counter()
        for _ in range(10):
            status, answer = call(mesh.layout["gateways"][0] + "/v1/peptides?peptide=LVNELTEFAK", mesh.token(1))
            outcomes[answer["coverage"]["missing"].get("lab-0000", "covered") if status == 200 else status] += 1
            time.sleep(0.2)
        return outcomes

    look_ups()
    print("another researcher's look-ups on a quiet mesh:", dict(before := look_ups()))
    request = {"spectra": [{**queries(1)[0], "precursor_mz": 750, "charge": None}], "precursor_da": 500, "fragment_da": 1, "k": 100, "deadline_ms": 30000}
    streams = [Stream(mesh, [0], request, connections=200, gateway=gateway) for gateway in (0, 1)]
    time.sleep(3)
    print("beside one researcher's open searches:", dict(during := look_ups()))
    for wait in False, True:
        for stream in streams:
            stream.stop(wait)
    print("those searches:", tally(streams[0].outcomes + streams[1].outcomes))
if before["covered"] < 10:
    unstaged("look-ups failed on the quiet mesh")
sys.exit(during["covered"] < 8)
