"""TC3. "A query that starts 10 s after a deposit is acknowledged includes it, whenever its lab is reported as covered" (BRIEF-2). REMOVE-1 and CTX-3.

A lab of three shrinks to two just as deposits.md says: the third node is stopped, and both others are restarted without it in `peers`.
"A lab that only shrinks to two nodes or more needs neither" a revocation nor `--old-machine-is-stopped`. The third machine later boots again,
and a curator's script still has its address. It must confirm no change that the second node, which now vouches alone, can miss.

With `control`, all three stay in each other's `peers`."""
import json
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
    token, gateway = mesh.layout["labs"][0]["token"], mesh.nodes("gateway")[0]

    def confirms(node, path, body=None, method=None):
        return within(15, lambda: call(node["status_url"] + path, token, body, method)[0] in (200, 201))

    def ask(number):
        body = json.dumps({"spectra": [spectrum_of(peptide_number(number))], "deadline_ms": 3000}).encode()
        answer = until("an answer", lambda: (reply := call(gateway["status_url"] + "/v1/search", mesh.token(0), body))[0] == 200 and reply[1])
        return answer["coverage"], [hit["deposit"] for hit in answer["results"][0]["hits"] if hit["peptide"] == peptide_number(number)]

    need("a deposit", confirms(first, "/v1/deposits", library([1]).encode()))
    stop(mesh, third)
    for node in (first, second):
        stop(mesh, node)
        if "control" not in sys.argv:
            configure(node, "peers", [peer for peer in setting(node, "peers") if peer != setting(third, "peer_listen")])
        start(mesh, node)
        all_well([node])
    need("the lab goes on", confirms(second, "/v1/deposits", library([2]).encode()))
    start(mesh, third)
    time.sleep(8)
    status = mesh.run("status")
    print(f"with the third node back, status exits with {status.returncode}:\n{status.stdout}")

    site = [second, gateway, *mesh.nodes("aggregator")]
    cut_off(mesh, site, [node for node in mesh.layout["nodes"] if node not in site])
    time.sleep(1)
    is_withdrawn, is_saved = confirms(third, "/v1/deposits/1", method="DELETE"), confirms(third, "/v1/deposits", library([3]).encode())
    print("the third node confirms the withdrawal:", is_withdrawn, "and the deposit:", is_saved)
    time.sleep(12)
    (old_coverage, old), (new_coverage, new) = ask(1), ask(3)
    print(f"12 s later, the withdrawn spectrum: {old} {old_coverage}\nthe new one: {new} {new_coverage}")
sys.exit(bool(is_withdrawn and old or is_saved and "lab-0000" in new_coverage["covered"] and not new))
