"""operating.md says that /healthz answers 503 "with the reason", and to alert when `catching_up_stuck` stays 1. A node whose peer was
silent once goes on saying that it cannot ask that peer, and that it must be brought back, for the whole of its refill from that very
peer. An operator who obeys restarts the peer with the only copy. 0f69007 wrote this into deposits.md, and did not mend it."""
import shutil, sys, time
sys.dont_write_bytecode = True
from checks.probes.kits.admitted_faults import Link, metric, reconfigure, setting, stop, text_of, unstaged, well
from checks.probes.kits.scene import staged, until

with staged("--labs", 1, "--lab-replicas", 2, "--lab-sizes", 20000, "--deposit-size", 1000, "--peaks", "prepared") as mesh:
    node, peer = mesh.nodes("lab")
    well(node, peer)
    link = Link(setting(node, "peers")[0])
    link.drops, link.bytes_per_s = True, 200_000
    stop(mesh, node)
    shutil.rmtree(node["data_dir"])
    reconfigure(mesh, node, peers=[link.address])
    until("the silent peer is named", lambda: "cannot ask" in text_of(node, "/healthz")[1])
    link.drops = False
    until("the refill is well under way", lambda: link.carried > 1_000_000)
    (status, text), is_stuck, carried = text_of(node, "/healthz"), metric(node, "catching_up_stuck"), link.carried
    time.sleep(1)
    if link.carried < carried + 50_000:
        unstaged("the refill was over too soon")
    print(f"while the peer sends its files at full speed: catching_up_stuck is {is_stuck}, and /healthz says {status} {text.strip()}")
    well(node)
sys.exit(bool(is_stuck) or "cannot ask" in text)
