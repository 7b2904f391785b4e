"""SAV-2 ("A full or failing disk refuses it with 503"), LIV-6. In a lab of two, one node's disk hangs: a preloaded library holds its syncs.
A deposit of one spectrum at the other node, which is sound, must get a status within a minute, as must one at that node itself.
The node and `status` must say that its disk hangs, and it must take deposits again with it. Needs cc."""
import json, os, signal

from checks.harness.faults import with_disk_that_can_hang
from checks.harness.nodes import health, until_healthy
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import judge, until, within


def stage(hangs, at_faulty=False):
    with staged("--labs", 1, "--lab-replicas", 2) as mesh:
        sound, faulty = mesh.nodes("lab")
        flag = with_disk_that_can_hang(mesh, faulty)
        until_healthy(sound, faulty)
        until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        flag.touch() if hangs else os.kill(faulty["pid"], signal.SIGSTOP)
        try:
            if at_node(mesh, faulty if at_faulty else sound, "/v1/deposits", entry("LVNELTEFAK"), timeout=60)[0] != 503:
                return f"no 503 in 60 s; /healthz gives {health(sound)[0]} and {health(faulty)[0]}, and `status` exits with {mesh.run('status').returncode}"
            if hangs and "disk hangs" not in health(faulty)[1]:
                return f"/healthz gives {health(faulty)}"
            findings = lambda: [(it["cause"], it["node"]) for it in json.loads(mesh.run("status", "--lab", "lab-0000", "--json").stdout)["findings"]]
            if hangs and not within(30, lambda: ("disk_hangs", faulty["name"]) in findings()):
                return f"`status` finds {findings()}"
        finally:
            flag.unlink(missing_ok=True)
            os.kill(faulty["pid"], signal.SIGCONT)
        until_healthy(sound, faulty)
        until("the deposit is saved", lambda: mesh.deposit(0, entry("LVNELTEFAK")) in (200, 201))


def peers_disk_hangs():
    return stage(True)


def own_disk_hangs():
    return stage(True, at_faulty=True)


def control_peer_is_paused():
    return stage(False)


judge(peers_disk_hangs, own_disk_hangs, control_peer_is_paused)
