"""promises.md: "Five seconds after a fault ends, its labs are covered again"; slow-labs.md: "Batches are refused only when the mesh as a whole is full".
Labs on a host that takes their cores away for moments answer about 0.11 s late at any load. The load grows fivefold during a fault of 4 s, and stays light.
To the gateway that looks like a flood which its cut holds at the limit, so the cut stays. The control is the same load, before the smaller one."""
import os, signal, sys, threading, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import fill
from checks.harness.verdict import unstaged

with staged("--labs", 6, "--network-faults", "--researchers", 16) as mesh:
    fill(mesh)
    labs, done = mesh.nodes("lab"), threading.Event()

    def busy_host():
        while not done.is_set():
            for sent, seconds in (signal.SIGSTOP, 0.17), (signal.SIGCONT, 0.04):
                for lab in labs:
                    os.kill(lab["pid"], sent)
                time.sleep(seconds)

    def offer(rate, seconds):
        return Stream(mesh, range(16), {"spectra": queries(5)}, rate=rate, connections=60, longest=seconds)

    (host := threading.Thread(target=busy_host)).start()
    try:
        control = offer(50, 4)
        time.sleep(4)
        offer(10, 15)
        time.sleep(15)
        set_faults(mesh, slow_links([lab["name"] for lab in labs], 0.1))
        stream = offer(50, 20)
        time.sleep(4)
        set_faults(mesh)
        ended = time.monotonic()
        time.sleep(16)
        stream.stop()
    finally:
        done.set()
        host.join()
print("the control:", tally(control.outcomes), "and from 5 s after the fault:", tally(after := stream.between(ended + 5, ended + 15)))
if good_share(control.outcomes) < 0.98:
    unstaged("the mesh does not carry the load")
sys.exit(good_share(after) < 0.95)
