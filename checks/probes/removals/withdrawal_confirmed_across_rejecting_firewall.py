"""withdrawal.md promises that after a 200 a deposit's hits stop within 10 s, that a lab which has left answers nobody, and that
"if the only other node is paused or cut off, you get 503". But a node of two takes a refused connection for proof that the other
has stopped. Where a partition rejects packets (a firewall's REJECT, a dead port forwarder), the curator gets 200, and the other node
goes on giving the removed spectrum for as long as the partition lasts. The control drops the packets instead."""
import time

from checks.harness.faults import cuts, set_faults
from checks.harness.nodes import all_well, setting
from checks.harness.relays import LongLink
from checks.harness.scene import reconfigure, staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until


def play(path, rejects):
    with staged("--labs", 1, "--lab-replicas", 2, "--network-faults") as mesh:
        nodes, links = mesh.nodes("lab"), []
        for node in nodes:
            links.append(LongLink(setting(node, "peers")[0]))
            reconfigure(mesh, node, peers=[links[-1].address])
        all_well(nodes, timeout=3)
        until("the deposit is saved", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        until("the deposit is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
        time.sleep(2)

        # One partition. The curator, the first node and the directory are on one side, and all else is on the other.
        near = [nodes[0], *mesh.nodes("directory")]
        far = [node for node in mesh.layout["nodes"] if node not in near]
        for link in links:
            link.reject() if rejects else setattr(link, "drops", True)
        set_faults(mesh, cuts(near, far))
        time.sleep(5)

        status, reply = mesh.at_lab(0, path, method="DELETE")
        print(f"  DELETE {path}, while the other node runs behind a partition that {'rejects' if rejects else 'drops'}: {status}")
        if status not in (200, 204):
            return None  # Nothing was promised.
        time.sleep(11)
        leaks = []
        for _ in range(8):
            leaks += [found] if (found := mesh.ask("PEPTIDEWWK"))[0] else []
            time.sleep(0.5)
        return leaks and f"{len(leaks)} of 8 answers, 11 to 15 s after the 200, hold the spectrum: {leaks[-1]}"


def control():
    return play("/v1/deposits/1", rejects=False)


def withdrawal():
    return play("/v1/deposits/1", rejects=True)


def departure():
    return play("/v1/membership", rejects=True)


judge(control, withdrawal, departure)
