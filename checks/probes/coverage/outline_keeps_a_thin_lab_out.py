"""promises.md: "Five seconds after a fault ends, its labs are covered again, if the directory has a majority." A lab that no fault has touched is healthy.

A lab of 950,000 spectra has a line of 4 Mbit/s, on which it is in every answer of a light load. Its node restarts, and later the directory does. Each time
the lab sends both its leaves its whole summary, in one frame of over 4 MB, and its route and its replies wait behind that.
With `control` the lab has 1,100,000 spectra, and so sends no summary."""
import sys
import time

from checks.harness.faults import set_faults, slow_links
from checks.harness.nodes import is_well
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import noise
from checks.harness.streams import Stream, good_share, tally, word
from checks.harness.verdict import need, until

with staged("--labs", 3, "--lab-sizes", f"1x{1_100_000 if 'control' in sys.argv else 950_000},2x20000", "--network-faults") as mesh:
    set_faults(mesh, slow_links(["lab-0000"], 4))
    time.sleep(5)
    stream, began = Stream(mesh, [0], {"spectra": noise(5)}, rate=10, connections=16), time.monotonic()
    time.sleep(10)
    need("the lab is covered on its line", good_share(stream.between(began, began + 8)) > 0.98)
    worst = 0.0
    for what, nodes in [("the lab's node", [mesh.node("lab-0000")]), ("the directory", mesh.nodes("directory"))]:
        stop(mesh, *nodes)
        for node in nodes:
            start(mesh, node)
        back = time.monotonic()
        until("they are well", lambda nodes=nodes: all(is_well(node) for node in nodes))
        time.sleep(max(0, back + 32 - time.monotonic()))
        outcomes = stream.between(back, back + 30)
        last = max((one.sent - back for one in outcomes if word(one) != "good"), default=0)
        print(f"{what} restarted: the last batch without the lab was sent {last:.1f} s later; {tally(outcomes)}")
        worst = max(worst, last)
    stream.stop()
sys.exit(worst > 5)
