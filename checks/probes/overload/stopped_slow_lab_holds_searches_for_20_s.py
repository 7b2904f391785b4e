"""promises.md says of a lab that stops that "only the batches of the first half second in which it is asked wait for it".
A lab that was being shed when it stopped is instead given 20 s of silence, which 4d6c005 and 0e61639
wrote into the promise after the audit had failed on it. Meanwhile every look-up and wide search, of any researcher, waits out its whole
deadline. The control stops a lab that was not slow."""
import os, signal, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.faults import set_faults, slow_links
from checks.harness.nodes import metric
from checks.harness.scene import staged
from checks.harness.streams import load
from checks.harness.verdict import judge, until


def play(is_slow):
    with staged("--labs", 4, "--spectra-per-lab", 20000, "--researchers", 33, "--network-faults") as mesh, load(mesh, 20, 100):
        node = mesh.nodes("lab")[0]

        def look_up(delay):
            time.sleep(delay)
            start = time.monotonic()
            status, answer = call(mesh.layout["gateways"][0] + "/v1/peptides?peptide=LVNELTEFAK&deadline_ms=3000", mesh.token(0))
            return delay, round(time.monotonic() - start, 1), answer["coverage"]["missing"].get(node["lab"]) if status == 200 else status

        if is_slow:
            set_faults(mesh, slow_links([node], 0.4))
            until("the lab is shed", lambda: (metric(node, "shed_share") or 0) > 0.3)
        time.sleep(4)
        os.kill(node["pid"], signal.SIGSTOP)
        try:
            with ThreadPoolExecutor(11) as pool:
                asked = list(pool.map(look_up, [0.7, *range(2, 22, 2)]))
        finally:
            os.kill(node["pid"], signal.SIGCONT)
        print("  (seconds since the stop, seconds waited, the reason given):", asked)
        waited = [each for each in asked if each[1] > 1]
        return waited and f"{len(waited)} of 11 look-ups waited for the stopped lab, the last of them {waited[-1][0]} s after it stopped"


def control():
    return play(is_slow=False)


def slow_and_then_stopped():
    return play(is_slow=True)


judge(control, slow_and_then_stopped)
