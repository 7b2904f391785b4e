"""promises.md: "Five seconds after a fault ends, its labs are covered again"; slow-labs.md: a slow lab "searches as many batches as it can". One lab's host takes its
cores away for moments, so it answers up to 0.24 s late at any load, and is covered in every batch. After one fault of 4 s it is `overloaded` in most
batches, and stays so: a cut begins only at a delay of 0.35, but ends only under 0.16, and shedding cannot lower this delay."""
import os, signal, sys, threading, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import fill
from checks.harness.verdict import unstaged

with staged("--labs", 6, "--network-faults", "--researchers", 16) as mesh:
    fill(mesh)
    lab, done = mesh.nodes("lab")[0], threading.Event()

    def busy_host():
        while not done.is_set():
            for sent, seconds in (signal.SIGSTOP, 0.24), (signal.SIGCONT, 0.04):
                os.kill(lab["pid"], sent)
                time.sleep(seconds)

    (host := threading.Thread(target=busy_host)).start()
    try:
        stream, began = Stream(mesh, range(16), {"spectra": queries(5)}, rate=50, connections=60), time.monotonic()
        time.sleep(15)
        print("before the fault:", tally(before := stream.between(began + 2, began + 14)))
        set_faults(mesh, slow_links([lab["name"]], 0.1))
        time.sleep(4)
        set_faults(mesh)
        ended = time.monotonic()
        time.sleep(51)
        for start in range(0, 50, 10):
            print(f"{start} to {start + 10} s after it:", tally(stream.between(ended + start, ended + start + 10)))
        stream.stop()
    finally:
        done.set()
        host.join()
if good_share(before) < 0.98:
    unstaged("the lab was not covered before the fault")
sys.exit(good_share(stream.between(ended + 30, ended + 50)) < 0.95)
