"""promises.md: "Five seconds after a fault ends, its labs are covered again", also while replicas fail one at a time.

On the global network, one replica restarts, a lab follows, and then another replica is paused for a while. Each pair of replicas is tried.
With `control` no replica is touched."""
import itertools
import signal
import sys
import time

from checks.harness.processes import send_signal
from checks.harness.scene import staged, start

LIMIT_S, PAUSE_S, CONTROL = 5, 6, "control" in sys.argv
QUERIES = [{"precursor_mz": 400 + 3.7 * n, "mz": [175.119, 300.2], "intensity": [1, 2]} for n in range(100)]

with staged("--labs", 8, "--spectra-per-lab", 20_000, "--wan", "global") as mesh:
    def is_covered(lab):
        status, answer = mesh.search(QUERIES)
        return status == 200 and lab["lab"] in answer["coverage"]["covered"]

    time.sleep(3)
    waits = []
    for lab, (crashed, paused) in zip(mesh.nodes("lab"), itertools.permutations(mesh.nodes("directory"), 2)):
        for node in [lab] if CONTROL else [lab, crashed]:
            mesh.kill(node)
        time.sleep(3)
        CONTROL or start(mesh, crashed)
        time.sleep(2)
        start(mesh, lab)
        began, back = time.monotonic(), None
        time.sleep(0.7)
        CONTROL or send_signal(paused["pid"], signal.SIGSTOP)
        while (elapsed := time.monotonic() - began) < 30 and (back is None or elapsed < PAUSE_S):
            if elapsed > PAUSE_S:
                send_signal(paused["pid"], signal.SIGCONT)
            if back is None and is_covered(lab):
                back = elapsed
            time.sleep(0.2)
        send_signal(paused["pid"], signal.SIGCONT)
        waits.append(round(30 if back is None else back, 1))
        time.sleep(10)
    print("the lab was covered again after", waits, "s")
sys.exit(max(waits) > LIMIT_S)
