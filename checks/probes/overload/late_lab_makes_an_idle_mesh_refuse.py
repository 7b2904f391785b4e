"""slow-labs.md promises that nobody is refused because of a slow lab, and that batches are refused only when the mesh as a whole is
full. Finding 18 of journal/audit.md left a part open: a lab that is steadily late, by less than six times the others, counts as a delay
that all share. When a change of route makes one lab of eight 250 ms later and the others 60, gateways refuse three quarters of a light
load for most of a minute, though every admitted batch is complete in a third of a second. The control has those routes from the start."""
import statistics, time

from checks.harness.nodes import all_well, setting
from checks.harness.relays import LongLink
from checks.harness.scene import reconfigure, staged
from checks.harness.streams import load, outcomes
from checks.harness.verdict import judge


def play(is_a_change):
    with staged("--labs", 8, "--spectra-per-lab", 50000, "--researchers", 33) as mesh:
        links = [[LongLink(leaf) for leaf in setting(node, "leaves")] for node in mesh.nodes("lab")]

        def lengthen():
            for number, pair in enumerate(links):
                for link in pair:
                    link.round_trip = 0.06 if number else 0.25

        if not is_a_change:
            lengthen()
        for node, pair in zip(mesh.nodes("lab"), links):
            reconfigure(mesh, node, leaves=[link.address for link in pair])
        all_well(mesh.nodes("lab"), timeout=3)
        with load(mesh, 20, 20) as seen:
            time.sleep(6)
            lengthen()
            start = time.monotonic()
            time.sleep(26.5)
        got, waits = outcomes(seen, start + 10, start + 25), [wait for sent, wait, status, _ in seen if sent > start and status == 200]
        print(f"  10 to 25 s later: {dict(got)}; the median answer took {statistics.median(waits):.2f} s")
        return got["complete"] < 0.95 * got.total() and f"of {got.total()} batches, {got['refused']} were refused and {got['partial']} lacked a lab"


def control():
    return play(is_a_change=False)


def routes_change():
    return play(is_a_change=True)


judge(control, routes_change)
