"""directory.md: after a minority restarts, "the leader brings it up to date". `Command::weight` does not count a restoration's lists of numbers,
so a lab can write entries that weigh 0.5 KB and encode to 10 KB. The leader then packs them into a message over the 16 MB limit, and repeats it
until 20,000 further entries have passed: a replica that was down does not come back, and the directory stays one fault from an outage."""
import sys, time

from contextlib import suppress
from checks.harness.member import caller, publish, restore
from checks.harness.nodes import all_well, health, is_well, leader_of
from checks.harness.scene import crash, staged, start
from checks.harness.verdict import unstaged, within

with staged("--labs", 2) as mesh:
    replicas = mesh.nodes("directory")

    def comes_back(request):
        all_well(replicas)
        leader = leader_of(replicas)
        away = replicas[replicas.index(leader) - 1]
        crash(mesh, away)
        lab = caller(mesh, "lab-0001", leader)
        if not lab.call(publish(0))[0]:
            unstaged("the directory does not take a lab's calls")
        with suppress(OSError):
            lab.repeat([request] * 2000)
        start(mesh, away)
        is_back = within(40, lambda: is_well(away))
        print(f"after 2,000 calls of {len(request)} bytes, the replica's /healthz says {health(away, timeout=2)}")
        return is_back

    if not comes_back(restore(retired=[4_000_000_000])):
        unstaged("the replica does not come back even after small calls")
    is_back = comes_back(restore(retired=[4_000_000_000] * 2048))  # each is rejected, since the lab has no such deposit
sys.exit(not is_back)
