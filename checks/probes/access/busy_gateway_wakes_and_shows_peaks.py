"""REM-8 and REM-9: a revoked token is shut out, and a suspension is in force, within 10 s. A gateway that is at work is paused while a token is
revoked and a lab is suspended. Requests for peaks are sent 11 s later, and the gateway wakes. It was reading the directory when it stopped, takes
that read's age for a silent directory, and shows the peaks by its old view. With the argument `idle` it has no other work, which is the control."""
import os, signal, sys, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream
from checks.harness.users import fill, is_recorded
from checks.harness.verdict import need

with staged("--labs", 3, "--researchers", 2, "--wan", "global", "--set", "lab.peaks_shown_per_hour=1000") as mesh:
    fill(mesh)
    gateway, shown = mesh.nodes("gateway")[0], {}
    fetch = lambda lab, who: call(f"{mesh.layout['gateways'][0]}/v1/peaks?lab={lab}&deposit=1&index=0", mesh.token(who))[0]
    cases = {"a revoked token": ("lab-0000", 1), "a suspended lab": ("lab-0001", 0)}
    need("peaks are shown at first", all(fetch(*case) == 200 for case in cases.values()))
    stream = Stream(mesh, [0], {"spectra": queries(1)}, rate=40, connections=0 if "idle" in sys.argv else 20)
    time.sleep(4)
    os.kill(gateway["pid"], signal.SIGSTOP)
    stream.stop(wait=False)
    with ThreadPoolExecutor(10) as pool:
        try:
            need("the token is revoked", is_recorded(mesh, "revoke-researcher", mesh.layout["researchers"][1]["name"]))
            need("the lab is suspended", is_recorded(mesh, "suspend-lab", "lab-0001"))
            time.sleep(11)
            shown = {name: [pool.submit(fetch, *case) for _ in range(5)] for name, case in cases.items()}
            time.sleep(0.1)
        finally:
            os.kill(gateway["pid"], signal.SIGCONT)
        shown = {name: [each.result() for each in fetches] for name, fetches in shown.items()}
print(shown)
sys.exit(any(200 in statuses for statuses in shown.values()))
