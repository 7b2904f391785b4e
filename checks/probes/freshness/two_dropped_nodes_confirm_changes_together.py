"""BRIEF-2 and REMOVE-1. deposits.md: "A lab that only shrinks to two nodes or more takes changes at once".

The scene of TC3, with two dropped nodes. A lab of four shrinks to two as the guide says, as at the end of a move of two nodes to new machines. Both old ones
later boot again, and a curator's script still has the address of one. It must confirm no change that the remaining nodes, which now vouch alone, can miss.

With `control`, only one of them boots again."""
import json
import sys
import time

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.nodes import all_well, configure, setting
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, until, within

with staged("--labs", 1, "--lab-replicas", 4, "--network-faults") as mesh:
    first, second, third, fourth = mesh.nodes("lab")
    token, gateway = mesh.layout["labs"][0]["token"], mesh.nodes("gateway")[0]

    def confirms(node, path, body=None, method=None):
        return within(15, lambda: call(node["status_url"] + path, token, body, method)[0] in (200, 201))

    def ask(number):
        body = json.dumps({"spectra": [spectrum_of(peptide_number(number))], "deadline_ms": 3000}).encode()
        answer = until("an answer", lambda: (reply := call(gateway["status_url"] + "/v1/search", mesh.token(0), body))[0] == 200 and reply[1])
        return answer["coverage"], [hit["deposit"] for hit in answer["results"][0]["hits"] if hit["peptide"] == peptide_number(number)]

    need("a deposit", confirms(first, "/v1/deposits", library([1]).encode()))
    time.sleep(3)
    stop(mesh, third, fourth)
    for node in (first, second):
        stop(mesh, node)
        configure(node, "peers", [setting(second if node is first else first, "peer_listen")])
        start(mesh, node)
    all_well([first, second])
    need("the lab goes on", confirms(second, "/v1/deposits", library([2]).encode()))
    for node in [third] if "control" in sys.argv else [third, fourth]:
        start(mesh, node)
    time.sleep(8)
    status = mesh.run("status")
    print(f"status exits with {status.returncode}:\n{status.stdout}")

    site = [second, gateway, *mesh.nodes("aggregator")]
    cut_off(mesh, site, [node for node in mesh.layout["nodes"] if node not in site])
    time.sleep(1)
    is_withdrawn, is_saved = confirms(third, "/v1/deposits/1", method="DELETE"), confirms(third, "/v1/deposits", library([3]).encode())
    print("the third node confirms the withdrawal:", is_withdrawn, "and the deposit:", is_saved)
    time.sleep(12)
    (old_coverage, old), (new_coverage, new) = ask(1), ask(3)
    print(f"12 s later, the withdrawn spectrum: {old} {old_coverage}\nthe new one: {new} {new_coverage}")
sys.exit(bool(is_withdrawn and old or is_saved and "lab-0000" in new_coverage["covered"] and not new))
