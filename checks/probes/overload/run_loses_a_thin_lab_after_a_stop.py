"""LIV-1: five seconds after a fault ends, its labs are covered again. A lab on a link of 1 Mbit/s serves a run with four batches in flight, as `identify` has,
and another researcher too. It is stopped for 3 s. From then on it is shed from both, for as long as the run goes on."""
import os, signal, sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import fill
from checks.harness.verdict import need

with staged("--labs", 4, "--network-faults", "--set", "lab.daily_budget=1000000000") as mesh:
    fill(mesh)
    time.sleep(3)
    set_faults(mesh, slow_links(["lab-0000"], 1))
    time.sleep(1)
    run = Stream(mesh, [0], {"spectra": queries(200, 1), "deadline_ms": 5000}, connections=4)
    other = Stream(mesh, [1], {"spectra": queries(2, 1)}, rate=10, connections=16)
    time.sleep(6)
    need("the lab serves both", all(good_share(stream.outcomes) == 1 for stream in (run, other)))
    lab = next(node for node in mesh.nodes("lab") if node["name"].startswith("lab-0000"))
    os.kill(lab["pid"], signal.SIGSTOP)
    time.sleep(3)
    os.kill(lab["pid"], signal.SIGCONT)
    woke = time.monotonic()
    time.sleep(15)
    run.stop()
    other.stop()
later = [stream.between(woke + 5, woke + 15) for stream in (run, other)]
print("from 5 s after the stop, the run:", tally(later[0]), "and the other researcher:", tally(later[1]))
sys.exit(any(good_share(outcomes) < 0.95 for outcomes in later))
