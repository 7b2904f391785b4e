"""limits.md: "No single client can stop a gateway ... for the others"; promises.md: every answer or refusal comes by its deadline. A look-up of a 1 KB peptide
with 46 unknown modifications costs the gateway 0.2 s of spelling advice, on the threads that serve everybody and outside every limit. One ordinary token
with 48 connections makes most of another researcher's batches late or refused."""
import sys, threading, time, urllib.parse

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally, word
from checks.harness.users import fill
from checks.harness.verdict import unstaged

with staged("--labs", 2, "--guarded", "--set", "gateway.threads=2") as mesh:
    fill(mesh)
    shares = []
    for peptide in "K" * 1000, "K" + "[qzwxvjkyfbqzwxvjkyfb]" * 46:
        url, end = f"{mesh.layout['gateways'][0]}/v1/peptides?deadline_ms=20000&peptide={urllib.parse.quote(peptide)}", time.monotonic() + 14

        def look_up():
            while time.monotonic() < end:
                call(url, mesh.token(0))
                time.sleep(0.1)

        threads = [threading.Thread(target=look_up) for _ in range(48)]
        for thread in threads:
            thread.start()
        time.sleep(2)
        other = Stream(mesh, [1], {"spectra": queries(2, 1)}, rate=10, connections=40, longest=10)
        for thread in threads:
            thread.join()
        other.stop()
        shares.append(sum(word(outcome) == "good" and outcome.took <= 1 for outcome in other.outcomes) / len(other.outcomes))
        late = sum(outcome.took > 1 for outcome in other.outcomes)
        print(f"look-ups of {peptide[:24]}...: another researcher gets {tally(other.outcomes)}, {late} of them after the deadline", flush=True)
if shares[0] < 0.95:
    unstaged("the other researcher suffered in the control too")
sys.exit(shares[1] < 0.9)
