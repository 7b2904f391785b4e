"""Notes who used the mesh's cores. A limit holds only for the machine on which it was measured. That explains a violation, and excuses none."""
import os
import time
from contextlib import suppress
from pathlib import Path


def ticks_of(pid):
    with suppress(OSError):
        return pid, sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))


def loop_ms():
    """The CPU time of a fixed loop. A busy neighbour on the same chip lengthens it, and shows in no other count."""
    began = time.thread_time()
    sum(number * number for number in range(20000))
    return (time.thread_time() - began) * 1000


def watch(mesh, record, shared):
    """Each second, in cores. What the host takes counts as others' use, and so does the last moment of a node that ends."""
    names, last = {f"cpu{core}" for core in mesh.cores}, None
    while not shared.done.value:
        rows = [list(map(int, ticks)) for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()) if name in names]
        now = time.time(), sum(row[3] + row[4] for row in rows), dict(filter(None, (mesh.touch(name, ticks_of) for name in list(mesh.nodes))))
        if last:
            span = (now[0] - last[0]) * os.sysconf("SC_CLK_TCK")
            idle, nodes = (now[1] - last[1]) / span, sum(ticks - last[2].get(pid, 0) for pid, ticks in now[2].items()) / span
            record.note("cores", nodes=nodes, idle=idle, others=len(names) - nodes - idle, loop_ms=loop_ms())
        last = now
        time.sleep(1)


def use(h, start, end):
    samples = [each for each in h.of("cores") if start <= each["at"] <= end]
    mean = lambda what: max(0, sum(each.get(what, 0) for each in samples)) / len(samples)
    return ", ".join(f"{what} {mean(what):.1f}" for what in ("nodes", "others", "idle", "loop_ms") if samples)
