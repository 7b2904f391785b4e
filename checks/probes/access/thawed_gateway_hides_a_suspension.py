"""FRE-2, REM-9: an answer without `stale_members` has every suspension that is over 10 s old, and "any machines may be frozen together with their
clocks". A gateway is frozen so for 14 s, a lab is suspended meanwhile, and the directory's leader dies as the gateway wakes. Its view seems young,
so it only asks the other replicas whether a lab has joined. Controls: with the argument `pause` its clocks run on, with `calm` no replica dies.
Needs `cc`."""
import os, signal, sys, time
from collections import Counter

from concurrent.futures import ThreadPoolExecutor
from checks.harness.faults import with_shiftable_clocks
from checks.harness.nodes import leader_of
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.users import fill, is_recorded
from checks.harness.verdict import need, until

with staged("--labs", 3) as mesh:
    fill(mesh)
    gateway, shift_clocks = with_shiftable_clocks(mesh, mesh.nodes("gateway")[0]["name"])
    search = lambda: mesh.search(queries(1), deadline_ms=3000)
    until("the gateway is back", lambda: (search()[1] or {}).get("status") == "complete")
    time.sleep(3)
    leader = leader_of(mesh.nodes("directory"))
    os.kill(gateway["pid"], signal.SIGSTOP)
    try:
        need("a lab is suspended", is_recorded(mesh, "suspend-lab", "lab-0000"))
        suspended = time.monotonic()
        time.sleep(14)
        if "pause" not in sys.argv:
            shift_clocks(-14, -14)
        if "calm" not in sys.argv:
            mesh.kill(leader)
    finally:
        os.kill(gateway["pid"], signal.SIGCONT)

    def ask(place):
        time.sleep(place / 20)
        return time.monotonic() - suspended, *search()

    with ThreadPoolExecutor(100) as pool:
        answers = [(age, answer) for age, status, answer in pool.map(ask, range(100)) if status == 200]
has_hits = lambda answer: any(hit["lab"] == "lab-0000" for hit in answer["results"][0]["hits"])
print("(status, stale_members, hits of the suspended lab):",
      dict(Counter((answer["status"], bool(answer["coverage"].get("stale_members")), has_hits(answer)) for _, answer in answers)))
need("the suspension is in force in the end", answers and not has_hits(answers[-1][1]))
wrong = [age for age, answer in answers if has_hits(answer) and not answer["coverage"].get("stale_members")]
if wrong:
    print(f"{len(wrong)} answers without stale_members have its hits, asked for {wrong[0]:.1f} to {wrong[-1]:.1f} s after the suspension")
sys.exit(bool(wrong))
