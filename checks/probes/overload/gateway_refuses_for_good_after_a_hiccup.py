"""promises.md: "Five seconds after a fault ends, its labs are covered again"; slow-labs.md: "Batches are refused only when the mesh as a whole is full".
Labs on a host that takes their cores away for moments answer about 0.11 s late at any load, and every batch is complete. After one fault of 4 s, the
gateway refuses three quarters of that same light load and never stops: its own cut lowers its aim (0.24 to 0.15) below a delay that refusing cannot lower."""
import os, signal, sys, threading, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.nodes import metric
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

    (host := threading.Thread(target=busy_host)).start()
    try:
        stream, began = Stream(mesh, range(16), {"spectra": queries(5)}, rate=50, connections=60), time.monotonic()
        time.sleep(15)
        print("before the fault:", tally(before := stream.between(began + 2, began + 14)), "backlog", metric(mesh.nodes("gateway")[0], "backlog", timeout=2))
        set_faults(mesh, slow_links([lab["name"] for lab in labs], 0.1))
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
    unstaged("the mesh did not carry the load before the fault")
sys.exit(good_share(stream.between(ended + 30, ended + 50)) < 0.95)
