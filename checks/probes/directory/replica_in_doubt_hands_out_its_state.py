"""directory.md: a replica in doubt "answers nothing and hands the lead over", and a minority may restart "on any disks" with no operator.

One follower of 0.3.0 skips a withdrawal, and then a confirmed revocation. After the upgrade it is in doubt, and the two sound replicas serve. The leader then
crashes, and is back at once on an empty disk. If the replica in doubt wins that election, it must not fill that disk with its own state. Elections are random,
so the crash is repeated up to eight times. With the argument `control` the leader is back only after 8 s, when a sound replica leads."""
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.nodes import directory_metric, health, is_well, leader_of, until_healthy
from checks.harness.scene import staged, start, stop, upgrade_stopped
from checks.harness.spectra import entry, library
from checks.harness.verdict import need, until, within
from checks.probes.kits.split_kit import correct_and_withdraw, seal_a_volume

need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
with staged("--labs", 4, binary=OLD) as mesh, ThreadPoolExecutor(6) as pool:
    replicas, first = mesh.nodes("directory"), 2000
    seal_a_volume(mesh)
    while directory_metric(leader_of(replicas), "applied") < 5200:  # From here on the log is cut at a snapshot, as in any mesh that has run for long.
        list(pool.map(lambda nth: until("a deposit", lambda: mesh.deposit(1 + nth % 3, library([nth]).encode()) == 201), range(first, first := first + 200)))
    short = next(node for node in replicas if node is not leader_of(replicas))
    sound = [node for node in replicas if node is not short]
    stop(mesh, short)
    correct_and_withdraw(mesh, 1)
    until("another withdrawal, which brings a snapshot", lambda: mesh.at_lab(0, "/v1/deposits/2", method="DELETE")[0] == 200)
    stop(mesh, mesh.node("lab-0000"))
    start(mesh, short)
    until_healthy(short)
    time.sleep(3)
    upgrade_stopped(mesh)
    until("only that replica is in doubt", lambda: "state differs" in health(short)[1] and all(map(is_well, sound)))
    until("a revocation", lambda: mesh.run("admin", "revoke-researcher", "researcher-0001").returncode == 0)
    revisions = lambda: [directory_metric(node, "revision") for node in [short, *sound]]
    print("the revisions of the replica in doubt and of the sound ones:", revisions())
    for nth in range(8):
        stop(mesh, leader := leader_of(sound))
        shutil.rmtree(leader["data_dir"])
        time.sleep(8 if "control" in sys.argv else 0)
        start(mesh, leader)
        until("it is back", lambda leader=leader: is_well(leader) or "state differs" in health(leader)[1])
        time.sleep(3)
        print(f"after crash {nth + 1}:", now := revisions(), [health(node)[0] for node in [short, *sound]])
        if now[1] != now[2]:
            print("a deposit is saved within 20 s:", within(20, lambda: mesh.deposit(1, entry("PEPTIDEWWK")) == 201))
            print(mesh.run("status").stdout)
            sys.exit(1)
