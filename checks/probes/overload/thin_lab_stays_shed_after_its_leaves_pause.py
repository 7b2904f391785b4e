"""LIV-1: five seconds after a fault ends, its labs are covered again. As run_loses_a_thin_lab_after_a_stop.py, but on two cores, and all leaves are stopped for 2 s,
five times. The argument is another length of the pause: 0 is the control."""
import os, signal, sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, word
from checks.harness.users import fill

PAUSE = float((sys.argv[1:] or [2])[0])

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
with staged("--labs", 4, "--network-faults", "--set", "lab.daily_budget=1000000000") as mesh:
    fill(mesh)
    time.sleep(2)
    leaves = [node for node in mesh.nodes("aggregator") if node["name"].startswith("leaf")]
    set_faults(mesh, slow_links(["lab-0000"], 1))
    time.sleep(1)
    run = Stream(mesh, [0], {"spectra": queries(200, 1), "deadline_ms": 5000}, connections=4)
    other = Stream(mesh, [1], {"spectra": queries(2, 1)}, rate=10, connections=16)
    time.sleep(5)
    wakings = []
    for _ in range(5):
        for leaf in leaves:
            os.kill(leaf["pid"], signal.SIGSTOP)
        time.sleep(PAUSE)
        for leaf in leaves:
            os.kill(leaf["pid"], signal.SIGCONT)
        wakings.append(time.monotonic())
        time.sleep(12)
    run.stop()
    other.stop()
bad = [sum(word(outcome) != "good" for stream in (run, other) for outcome in stream.between(woke + 5, woke + 10.5)) for woke in wakings]
print("batches that were not good, from 5 to 10.5 s after each waking:", bad)
sys.exit(any(bad))
