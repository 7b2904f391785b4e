"""operating.md says that /healthz answers 503 "with the reason", and to alert when `catching_up_stuck` stays 1. A node whose peer was
silent once goes on saying that it cannot ask that peer, and that it must be brought back, for the whole of its refill from that very
peer. An operator who obeys restarts the peer with the only copy. 0f69007 wrote this into deposits.md, and did not mend it."""
import shutil, sys, time

from checks.harness.nodes import all_well, health, metric, setting, until_healthy
from checks.harness.relays import LongLink
from checks.harness.scene import crash, reconfigure, staged
from checks.harness.verdict import unstaged, until

with staged("--labs", 1, "--lab-replicas", 2, "--lab-sizes", 20000, "--deposit-size", 1000, "--peaks", "prepared") as mesh:
    node, peer = mesh.nodes("lab")
    all_well([node, peer], timeout=3)
    link = LongLink(setting(node, "peers")[0])
    link.drops, link.bytes_per_s = True, 200_000
    crash(mesh, node)
    shutil.rmtree(node["data_dir"])
    reconfigure(mesh, node, peers=[link.address])
    until("the silent peer is named", lambda: "cannot ask" in health(node, "/healthz")[1])
    link.drops = False
    until("the refill is well under way", lambda: link.carried > 1_000_000)
    (status, text), is_stuck, carried = health(node, "/healthz"), metric(node, "catching_up_stuck"), link.carried
    time.sleep(1)
    if link.carried < carried + 50_000:
        unstaged("the refill was over too soon")
    print(f"while the peer sends its files at full speed: catching_up_stuck is {is_stuck}, and /healthz says {status} {text.strip()}")
    until_healthy(node)
sys.exit(bool(is_stuck) or "cannot ask" in text)
