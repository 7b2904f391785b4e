"""promises.md: the gateway stops waiting 25 ms sooner "for each megabyte by which the answer may exceed 0.5 MB", and lists a silent lab as missing.
But every answer repeats every withdrawal that the mesh has ever had, and the margin does not count them. After 500,000 (17 days, if 2,000 labs take back one
deposit in a hundred) a one-spectrum answer is 3 MB, and a batch with a deadline of 300 ms that waits for one silent lab is refused with 503 where it was partial.
With the argument `all` the mesh has had 7.7 million (nine months; this takes gigabytes of memory), and every search of a healthy, idle mesh is refused.
Up to 10,000 must be listed in full. Beyond that the answer must stop growing: counting its bytes only puts the refusals off."""
import json, os, signal, sys, time

from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import unstaged, until
from checks.probes.kits.long_service import age

LABS, EACH = (64, 120_000) if "all" in sys.argv else (10, 50_000)
QUERY = [{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, **PEAKS}]

with staged("--labs", LABS + 1) as mesh:
    silent, *others = mesh.nodes("lab")
    if mesh.deposit(0, entry("PEPTIDEWWK")) != 201:
        unstaged("no deposit")

    def is_complete(**options):
        status, answer = mesh.search(QUERY, **options)
        return status == 200 and answer["status"] == "complete" and answer["results"][0]["hits"] and answer

    def statuses_with_one_lab_silent():
        statuses = []
        for _ in range(3):
            time.sleep(5)
            until("a complete answer", lambda: is_complete(deadline_ms=300))
            os.kill(silent["pid"], signal.SIGSTOP)
            status, answer = mesh.search(QUERY, deadline_ms=300)
            os.kill(silent["pid"], signal.SIGCONT)
            statuses.append((status, answer["coverage"]["missing"] if status == 200 else answer and answer["detail"][:47]))
        print(" with one lab silent:", statuses)
        return [status for status, _ in statuses]

    print("control, with no withdrawal:")
    if statuses_with_one_lab_silent() != [200] * 3:
        unstaged("searches are refused in a new mesh too")
    few = 10_000 // LABS
    age(mesh, others, 1, few, name=0)
    until("the first withdrawals are known", lambda: (one := is_complete()) and sum(one["coverage"]["covered"].values()) > few * LABS)
    are_listed = lambda answer: sum(map(len, answer["coverage"].get("retired", {}).values())) == few * LABS
    time.sleep(3)
    print(f"the first {few * LABS:,} withdrawals are all listed:", is_listed := are_listed(until("a complete answer", is_complete)))
    age(mesh, others, few + 1, EACH, name=0, restart="all" not in sys.argv)  # labs that hold nothing are covered without being asked
    time.sleep(3)
    answer = until("a complete answer, given time", lambda: is_complete(deadline_ms=20_000))
    print(f"after {LABS * EACH:,} withdrawals, the answer to one spectrum has {(size := len(json.dumps(answer, separators=',:'))):,} bytes:")
    healthy = [mesh.search(QUERY)[0] for _ in range(10)]
    print(" with all labs healthy, at the default deadline:", healthy)
    is_short = healthy != [200] * 10 or statuses_with_one_lab_silent() != [200] * 3
sys.exit(is_short or size > 500_000 or not is_listed)
