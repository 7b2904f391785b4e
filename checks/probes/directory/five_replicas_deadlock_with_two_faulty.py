"""Five replicas "can spare two", and any may be cut off (directory.md, promises.md). One is down, and the leader is cut off from two of the
other three. Those three are a majority, healthy and in touch with each other. But the one that still hears the leader refuses to vote, and the
leader never steps down, so the directory refuses everything for as long as the cut lasts."""
import sys, time

from checks.harness.faults import cut_off
from checks.harness.nodes import all_well, health, leader_of
from checks.harness.scene import crash, staged
from checks.harness.spectra import entry
from checks.harness.verdict import unstaged, within

with staged("--labs", 1, "--directory-replicas", 5, "--network-faults") as mesh:
    replicas = mesh.nodes("directory")

    def cut(one, others):
        cut_off(mesh, [one], others)
        time.sleep(0.5)

    saved = lambda peptide: within(30, lambda: mesh.deposit(0, entry(peptide)) == 201)
    all_well(replicas)
    crash(mesh, replicas.pop(replicas.index(leader_of(replicas)) - 1))

    leader = leader_of(replicas)
    cut(leader, [node for node in replicas if node is not leader])
    if not saved("AEFVEVTK"):
        unstaged("no deposit with one replica down and the leader cut off from all three")
    print("control: with one down and the leader cut off from all three others, a deposit is saved")
    (mesh.folder / "faults.toml").unlink()
    all_well(replicas)
    time.sleep(2)

    leader = leader_of(replicas)
    others = [node for node in replicas if node is not leader]
    cut(leader, others[1:])
    began = time.monotonic()
    is_saved = saved("PEPTIDEWWK")
    print(f"with the leader cut off from only two, a deposit is {'saved after' if is_saved else 'STILL REFUSED after'} {time.monotonic() - began:.0f} s")
    print("/healthz of the three:", [health(node, timeout=2) for node in others])
sys.exit(not is_saved)
