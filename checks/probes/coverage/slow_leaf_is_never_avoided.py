"""slow-labs.md promises that "a slow aggregator is avoided, and nothing is cut for it", and that batches are refused only when the mesh
as a whole is full; promises.md, that every lab has two paths. But a leaf is avoided only if its pongs are late, as results.md has admitted
since 70a787c. If the way between a leaf and its labs is congested, gateways refuse nine tenths of a light load for as long as that lasts,
while every lab's second leaf is idle. The control kills the same leaf, which costs nothing."""
import sys, time

from checks.harness.nodes import all_well, setting
from checks.harness.relays import LongLink
from checks.harness.scene import reconfigure, staged
from checks.harness.streams import load, outcomes
from checks.harness.verdict import unstaged

with staged("--labs", 8, "--spectra-per-lab", 100000, "--researchers", 33) as mesh:
    links = []
    for node in mesh.nodes("lab"):
        first, second = setting(node, "leaves")
        links.append(LongLink(first))
        reconfigure(mesh, node, leaves=[links[-1].address, second])
    all_well(mesh.nodes("lab"), timeout=3)

    with load(mesh, 20, 50) as seen:
        def watch(settle, seconds):
            start = time.monotonic() + settle
            time.sleep(settle + seconds + 1.2)
            return outcomes(seen, start, start + seconds)

        print("undisturbed:", dict(before := watch(5, 3)))
        if before["complete"] < 0.9 * before.total():
            unstaged("the mesh does not carry the load")
        for link in links:
            link.bytes_per_s = 20_000  # A third of what a lab is sent.
        print("15 to 35 s after the way to the first leaf became slow:", dict(slow := watch(15, 20)))
        mesh.kill(next(leaf for leaf in mesh.named("leaf") if setting(leaf, "listen") == first))
        print("control, 20 s after that leaf was killed:", dict(watch(20, 3)))
sys.exit(slow["complete"] < 0.8 * slow.total())
