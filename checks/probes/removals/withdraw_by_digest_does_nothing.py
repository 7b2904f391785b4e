"""withdrawal.md: `spectramesh withdraw DIGEST` "only warns if the lab has forgotten the deposit", and otherwise withdraws it or fails.
The command trusts `GET /v1/deposits`, which a node answers from memory however long it has been cut off. So at such a node it exits with 0
for a deposit that has a receipt, and the deposit stays in every answer. Give `control` as an argument to cut nothing."""
import subprocess, sys, time

from checks.harness.faults import cuts, set_faults
from checks.harness.machine import BINARY
from checks.harness.nodes import config, replace_in_config, until_healthy, url
from checks.harness.relays import SharedLink
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import until

with staged("--labs", 1, "--lab-replicas", 3, "--network-faults") as mesh:
    nodes, links = mesh.nodes("lab"), []
    cut, own = nodes[0], lambda node: config(node)["role"]["lab"]
    stop(mesh, *nodes)
    for node in nodes:
        for address in own(cut)["peers"] + own(cut)["leaves"] + config(cut)["directory"] if node is cut else [own(cut)["peer_listen"]]:
            links.append(SharedLink(address))
            replace_in_config(node, f'"{address}"', f'"{links[-1].address}"')
        start(mesh, node)
    until_healthy(*nodes)
    if "control" not in sys.argv:  # It would otherwise dial the addresses that aggregators and replicas have registered.
        set_faults(mesh, cuts([cut], mesh.nodes("aggregator") + mesh.nodes("directory")))
        time.sleep(0.2)
    for link in links if "control" not in sys.argv else []:
        link.close()
    status, receipt = at_node(mesh, nodes[1], "/v1/deposits?name=patient-7.mgf", entry("PEPTIDEWWK"))
    assert status == 201
    until("the deposit is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
    time.sleep(12)

    command = [BINARY, "withdraw", receipt["digest"], "--yes", "--url", ",".join(map(url, nodes)), "--token", mesh.layout["labs"][0]["token"]]
    done = subprocess.run(command, capture_output=True, text=True, timeout=70)
    print("withdraw exits with", done.returncode, repr(done.stdout + done.stderr))
    time.sleep(12)
    print("12 s later:", found := mesh.ask("PEPTIDEWWK"))
sys.exit(done.returncode == 0 and bool(found[0]))
