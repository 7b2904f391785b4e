"""LIV-1: a lab that no fault touches takes deposits. A file is sent again to one node of a lab, just as the other node withdraws it.
Either may come first, so the file must get a receipt or 409. It gets 503, with the advice to start another node."""
import random, sys, time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks.harness.nodes import until_healthy
from checks.harness.scene import staged
from checks.harness.spectra import entry, random_peaks
from checks.harness.users import at_node
from checks.harness.verdict import need

with staged("--labs", 1, "--lab-replicas", 2) as mesh, ThreadPoolExecutor(1) as curator:
    one, other = mesh.nodes("lab")
    until_healthy(one, other)
    replies, rng = Counter(), random.Random(1)

    def after(delay, *request, **options):
        time.sleep(max(0, delay))
        return at_node(mesh, *request, **options)

    for number in range(300):
        deposit = "/v1/deposits?name=run.mgf", entry("PEPTIDEWWK", peaks=random_peaks(random.Random(number), 4))
        status, receipt = at_node(mesh, one, *deposit)
        need("the lab takes a deposit", status in (200, 201))
        lead = rng.uniform(-0.006, 0.006)
        withdrawal = curator.submit(after, lead, other, f"/v1/deposits/{receipt['deposit']}", method="DELETE")
        status, body = after(-lead, one, *deposit)
        replies[status, (body or {}).get("detail", "")] += 1
        need("the withdrawal succeeds", withdrawal.result()[0] in (200, 204))
for (status, detail), count in replies.most_common():
    print(f"{count} times {status} {detail}")
statuses = {status for status, _ in replies}
if statuses <= {200, 201, 409}:
    need("each of the two came first at times", 409 in statuses and len(statuses) > 1)
sys.exit(not statuses <= {200, 201, 409})
