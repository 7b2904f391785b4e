"""limits.md: a gateway lets in only as many sightings as the labs can finish in time, and they "never make an ordinary batch wait".

Two labs hold so many copies of one spectrum that a batch takes a second or two.
Four researchers keep 32 such batches in flight for 70 s, beside standard searches.
After the first 30 s, nine in ten of those that are let in must be complete, the labs must not stand idle, and the standard searches must be good.
With `control`, two are in flight."""
import json
import sys
import threading
import time
from collections import Counter

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.streams import good_share, load, tally
from checks.harness.users import await_complete
from checks.harness.verdict import need, until

IN_FLIGHT, SETTLING_S, SECONDS = 2 if "control" in sys.argv else 32, 30, 70
POPULAR = peptide_number(1)

with staged("--labs", 2, "--researchers", 8, "--set", "lab.search_threads=2") as mesh:
    body = json.dumps({"spectra": [spectrum_of(POPULAR)] * 200}).encode()

    def ask(researcher):
        sent = time.monotonic()
        status, answer = call(mesh.layout["gateways"][0] + "/v1/sightings", mesh.token(researcher), body, timeout=12)
        return sent, time.monotonic() - sent, answer["status"] if status == 200 else status

    alone = 0
    for copies in range(2500, 2600):
        for lab in range(2):
            until("the lab takes a deposit", lambda lab=lab, copies=copies: mesh.deposit(lab, (library([1]) * copies).encode()) == 201)
        await_complete(mesh)
        if (alone := min(ask(0)[1], ask(0)[1])) > 1:
            break
    if alone > 1.5:
        popular = int(200 * 1.2 / alone)
        body = json.dumps({"spectra": [spectrum_of(POPULAR)] * popular + [spectrum_of(peptide_number(2))] * (200 - popular)}).encode()
        alone = min(ask(0)[1], ask(0)[1])
    need(f"a batch takes a second or two, and not {alone:.1f}", 0.6 < alone < 3)

    outcomes, began = [], time.monotonic()

    def flood(researcher):
        while time.monotonic() < began + SECONDS:
            outcomes.append(outcome := ask(researcher))
            time.sleep(0 if outcome[2] == "complete" else 0.5)

    threads = [threading.Thread(target=flood, args=[nth % 4]) for nth in range(IN_FLIGHT)]
    with load(mesh, 5, 20, SECONDS) as standard:
        [it.start() for it in threads], [it.join() for it in threads]

early, late = (Counter(word for sent, _, word in outcomes if (sent > began + SETTLING_S) == is_late) for is_late in (False, True))
print(f"A batch alone takes {alone:.1f} s. Sightings at first: {dict(early)}, and then: {dict(late)}. Standard searches: {tally(standard)}")
sys.exit(late["complete"] < max(9 * late["partial"], (SECONDS - SETTLING_S) / alone / 2) or good_share(standard) < 0.99)
