"""TC3. "A search that starts 10 s after a correction is confirmed uses it" (CTX-3). A node that may have missed one is missing for `where` (CTX-4).

A lab of three shrinks to two as deposits.md says, and the dropped node later boots again. The second node then loses its links to the other two, and
no others. The dropped node must confirm no correction that the second one can miss. The other two are stopped, so that the second is asked.

With `control`, all three stay in each other's `peers`."""
import sys
import time

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.nodes import all_well, configure, setting
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, until, within

with staged("--labs", 1, "--lab-replicas", 3, "--network-faults") as mesh:
    first, second, third = mesh.nodes("lab")

    def confirms(node, path, body, method=None):
        return within(15, lambda: call(node["status_url"] + path, mesh.layout["labs"][0]["token"], body, method)[0] in (200, 201))

    need("a deposit", confirms(first, "/v1/deposits?disease=measles", library([1]).encode()))
    stop(mesh, third)
    for node in (first, second):
        stop(mesh, node)
        if "control" not in sys.argv:
            configure(node, "peers", [peer for peer in setting(node, "peers") if peer != setting(third, "peer_listen")])
        start(mesh, node)
        all_well([node])
    start(mesh, third)
    time.sleep(8)
    need("the lab goes on", confirms(second, "/v1/deposits", library([2]).encode()))
    time.sleep(3)

    cut_off(mesh, [second], [first, third])
    time.sleep(1)
    print("the third node confirms the correction:", is_corrected := confirms(third, "/v1/deposits/1/context", b"{}", "PUT"))
    stop(mesh, first, third)
    time.sleep(12)
    query = [spectrum_of(peptide_number(1))]
    answer = until("an answer", lambda: (reply := mesh.search(query, where={"disease": ["measles"]}, deadline_ms=3000))[0] == 200 and reply[1])
    print("12 s later:", answer["status"], answer["coverage"], answer.get("deposits"))
sys.exit(bool(is_corrected and answer["results"][0]["hits"]))
