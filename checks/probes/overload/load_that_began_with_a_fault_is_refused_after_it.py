"""promises.md: "Five seconds after a fault ends, its labs are covered again".

The labs' links get slow, and only then does one researcher begin to send 12,000 spectra a second, which the mesh would carry with ease."""
import time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import fill
from checks.harness.verdict import judge, unstaged


def the_load_is_whole_five_seconds_after_the_fault():
    with staged("--labs", 6, "--network-faults", "--set", "lab.daily_budget=1000000000") as mesh:
        fill(mesh)
        set_faults(mesh, slow_links([lab["name"] for lab in mesh.nodes("lab")], 0.25))
        time.sleep(0.5)
        stream = Stream(mesh, [0], {"spectra": queries(200, peak_count=10)}, rate=60, connections=96)
        time.sleep(6)
        set_faults(mesh)
        ended = time.monotonic()
        time.sleep(30)
        stream.stop()
        for start in range(20):
            print(f"{start} s after it:", tally(stream.between(ended + start, ended + start + 1)))
    if good_share(stream.between(ended + 24, ended + 28)) < 0.98:
        unstaged("the mesh does not carry the load")
    good = good_share(stream.between(ended + 5, ended + 9))
    return good < 0.95 and f"only {good:.0%} of the batches were good from 5 to 9 s after the fault"


judge(the_load_is_whole_five_seconds_after_the_fault)
