"""limits.md: no lab crowds the others out of the directory. One with a long history keeps naming deposits that it does not have,
so that each replica looks through all of its older records, while another lab records deposits one after the other."""
import os, statistics, threading, time
from contextlib import suppress

from checks.harness.member import sequence
from checks.harness.nodes import leader_of
from checks.harness.scene import crash, staged
from checks.harness.verdict import judge
from checks.probes.kits.long_service import AsLab, one_more, record

HISTORY, CALLS = 250_000, 30


def name_strangers(lab, done):
    change = b"\x00\x00\x02" + sequence(os.urandom(32) + b"\x00" for _ in range(128))
    with suppress(OSError):
        for _ in range(CALLS):
            lab.ask(change)
        while not done.is_set():
            lab.receive()
            lab.ask(change)


def usual_wait(lab):
    waits, end = [], time.time() + 8
    while time.time() < end:
        began = time.time()
        one_more([lab])
        waits.append(time.time() - began)
    print(f"{len(waits)} records: median {statistics.median(waits):.3f} s, longest {max(waits):.3f} s")
    return statistics.median(waits)


def beside_searches():
    with staged("--labs", 2) as mesh:
        (hostile, honest), leader, done = mesh.nodes("lab"), leader_of(mesh.nodes("directory"), timeout=5), threading.Event()
        for node in (hostile, honest):
            crash(mesh, node)
        record([AsLab(hostile, leader)], 1, HISTORY)
        other = AsLab(honest, leader)
        alone = usual_wait(other)
        for replica in mesh.nodes("directory"):
            threading.Thread(target=name_strangers, args=(AsLab(hostile, replica), done), daemon=True).start()
        beside = usual_wait(other)
        done.set()
        if beside > alone + 0.1:
            return f"another lab's record takes {beside:.2f} s, and {alone:.3f} s without the searches"


if __name__ == "__main__":
    judge(beside_searches)
