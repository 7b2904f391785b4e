"""promises.md says that nobody is refused for a slow, stalled or damaged lab. Here a node gets an empty disk under a light load, and is refilled
by its peer: at full speed, while it is stopped again and again, and while the peer's link is thin. The control is the same load before that."""
import os, shutil, signal, sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.nodes import all_well, health, metric
from checks.harness.scene import crash, staged
from checks.harness.streams import load, outcomes
from checks.harness.verdict import unstaged

with staged("--labs", 12, "--lab-replicas", 2, "--spectra-per-lab", 100000, "--deposit-size", 500, "--researchers", 33, "--network-faults") as mesh:
    all_well(mesh.nodes("lab"), timeout=3)

    def stutter(node, peer):
        os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(0.3)
        os.kill(node["pid"], signal.SIGCONT)

    def thin_link(node, peer):
        set_faults(mesh, slow_links([peer], 2))

    with load(mesh, 40, 20) as seen:
        time.sleep(6)
        before = outcomes(seen, time.monotonic() - 4.2, time.monotonic() - 1.2)
        print("undisturbed:", dict(before))
        if before["complete"] < before.total():
            unstaged("the mesh does not carry the load")
        refused = 0
        for lab, trouble in enumerate([None, stutter, thin_link]):
            node, peer = mesh.nodes("lab")[2 * lab:][:2]
            start, refilling, backlog = time.monotonic(), 0, 0
            crash(mesh, node)
            shutil.rmtree(node["data_dir"])
            mesh.restart(node)
            while time.monotonic() < start + 15:
                if trouble:
                    trouble(node, peer)
                time.sleep(0.2)
                if health(node, "/healthz")[0] != 200:
                    refilling = time.monotonic() - start
                backlog = max(backlog, metric(mesh.nodes("gateway")[0], "backlog") or 0)
            set_faults(mesh)
            time.sleep(6)
            fared = outcomes(seen, start, time.monotonic())
            print(f"{node['name']}, with {trouble.__name__ if trouble else 'no trouble'}, refilled for {refilling:.0f} s:", dict(fared), "and a backlog of at most", backlog)
            refused += fared["refused"]
sys.exit(refused > 0)
