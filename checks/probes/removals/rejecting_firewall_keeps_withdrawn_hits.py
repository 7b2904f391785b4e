"""withdrawal.md: after a 200 "its hits stop within 10 s", and "if the only other node is paused or cut off, you get 503".
A node takes any refused connection for a stopped peer. So if the cut is a firewall that rejects, or a tunnel or port forwarder that is down, the withdrawal gets 200,
and the other node goes on giving the deposit's hits to the gateway on its side for as long as the cut lasts. Give `control` as an argument to really stop the other node."""
import sys, time

from checks.harness.faults import cuts, set_faults
from checks.harness.nodes import config, replace_in_config, until_healthy
from checks.harness.relays import SharedLink
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import until

with staged("--labs", 1, "--lab-replicas", 2, "--network-faults") as mesh:
    (near, far), gateway, links = mesh.nodes("lab"), mesh.nodes("gateway")[0], []
    own = lambda node: config(node)["role"]["lab"]
    # One side has the directory and one node. The other has the other node, the aggregators and the gateway.
    across = [(near, own(near)["peers"] + own(near)["leaves"]), (far, own(far)["peers"] + config(far)["directory"]), (gateway, config(gateway)["directory"])]
    stop(mesh, near, far, gateway)
    for node, addresses in across:
        for address in addresses:
            links.append(SharedLink(address))
            replace_in_config(node, f'"{address}"', f'"{links[-1].address}"')
        start(mesh, node)
    until_healthy(near, far, gateway)
    assert at_node(mesh, near, "/v1/deposits?name=run.mgf", entry("PEPTIDEWWK"))[0] == 201
    until("the deposit is searched", lambda: mesh.ask("PEPTIDEWWK")[0])

    # The nodes would otherwise dial the addresses that aggregators and replicas have registered.
    set_faults(mesh, cuts([near], mesh.nodes("aggregator")) + cuts([far, gateway], mesh.nodes("directory")))
    for link in links:
        link.close()
    if "control" in sys.argv:
        stop(mesh, far)
    time.sleep(1)
    print("the withdrawal:", reply := at_node(mesh, near, "/v1/deposits/1", method="DELETE"))
    time.sleep(20)
    print("20 s later:", found := mesh.ask("PEPTIDEWWK"))
sys.exit(reply[0] in (200, 204) and bool(found[0]))
