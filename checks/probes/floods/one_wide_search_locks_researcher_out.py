"""slow-labs.md: only who sends "more than about 500 spectra a second" is shed first, and costly searches "play no part here"; promises.md: 429 is for a batch
that "would have been admitted had its researcher sent less". While a gateway refuses some batches, a researcher makes one open search, and from then on sends
one spectrum a second. Each refused batch is counted as large as the last admitted one, so nearly all are refused, for as long as the researcher keeps asking."""
import sys, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally
from checks.harness.users import fill
from checks.harness.verdict import need, unstaged, until

OVERLOAD = 1.9  # So nearly half of the crowd's batches are refused.


def crowd_of(mesh, rate):
    return Stream(mesh, range(4, 22), {"spectra": queries(10)}, rate=rate, connections=round(1.3 * rate), longest=130)


def capacity(mesh):
    """The batches a second that are answered in full, while far more are sent."""
    crowd = crowd_of(mesh, 100)
    time.sleep(22)
    crowd.stop()
    rate = tally(crowd.between(crowd.began + 12, crowd.began + 20)).get("good", 0) / 8
    print(f"the labs can take {rate:.0f} batches a second")
    need("the labs can take some of 100 batches a second, and not most", 10 < rate < 80)
    return rate


with staged("--labs", 4, "--network-faults", "--researchers", 22) as mesh:
    # The limit is for each connection. With two leaves, the labs would take twice as much whenever the mesh spread its work over both.
    for leaf in [node for node in mesh.nodes("aggregator") if node["name"].startswith("leaf")][1:]:
        mesh.kill(leaf)
    fill(mesh)
    set_faults(mesh, slow_links([lab["name"] for lab in mesh.nodes("lab")], 0.5))
    crowd = crowd_of(mesh, OVERLOAD * capacity(mesh))
    time.sleep(10)

    def is_set_up(who):
        """The lock-out begins only if the next batch happens to be refused, and a lucky draw ends it. So three researchers try."""
        is_admitted = mesh.search(queries(20), researcher=who, precursor_da=500, deadline_ms=5000)[0] == 200
        if is_admitted and mesh.search(queries(1), researcher=who)[0] in (429, 503):
            return True
        time.sleep(5 * is_admitted)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda who: until("an open search is admitted, and the next batch refused", lambda: is_set_up(who), 55), range(3)))
    *searchers, control = (Stream(mesh, [who], {"spectra": queries(1)}, rate=1.3, connections=3) for who in range(4))
    began = time.monotonic()
    time.sleep(46)
    for stream in crowd, *searchers, control:
        stream.stop()
print("the crowd:", tally(crowd.between(began + 15, began + 45)))
admitted = []
for name, stream in *(("a researcher who made an open search", each) for each in searchers), ("one who sends the same, and made none", control):
    seen = stream.between(began + 15, began + 45)
    admitted.append(sum(outcome.status == 200 for outcome in seen) / len(seen))
    print(f"15 to 45 s later, {name}: {tally(seen)}")
if admitted[-1] < 0.25:
    unstaged("the control was refused nearly always")
sys.exit(min(admitted) < admitted[-1] / 3)
