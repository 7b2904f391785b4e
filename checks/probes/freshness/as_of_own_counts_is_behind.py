"""A gateway that alone is cut off learns of deposits from the labs. So `as_of` with the counts that it has just given must cover those labs."""
import itertools
import sys
import threading
import time
from collections import Counter

from checks.harness.faults import cut_off
from checks.harness.scene import staged
from checks.harness.spectra import library, spectrum_of
from checks.harness.verdict import need, until

QUERY, LABS = [spectrum_of("PEPTLDEK")], 3

with staged("--labs", LABS, "--network-faults", "--wan", "global") as mesh:
    def coverage(**options):
        status, answer = mesh.search(QUERY, deadline_ms=3000, **options)
        return answer["coverage"] if status == 200 else {"covered": {}, "missing": {}}

    def deposit(lab):
        while time.monotonic() < end:
            mesh.deposit(lab, library([next(numbers)]).encode())

    def ask():
        while time.monotonic() < end:
            if counts := coverage()["covered"]:
                missing = coverage(as_of=counts)["missing"]
                outcomes.extend(missing.get(lab, "covered") for lab in counts)

    cut_off(mesh, [mesh.nodes("gateway")[0]["name"]], [node["name"] for node in mesh.nodes("directory")])
    until("the view expires", lambda: coverage().get("stale_members"))
    end, numbers, outcomes = time.monotonic() + 20, itertools.count(), []
    threads = [threading.Thread(target=deposit, args=[lab]) for lab in [*range(LABS)] * 3] + [threading.Thread(target=ask) for _ in range(8)]
    for thread in threads:
        thread.start()
        time.sleep(0.03)
    for thread in threads:
        thread.join()
    print(dict(Counter(outcomes)), "beside", deposits := next(numbers), "deposits")
    need("deposits and searches went on", deposits > 30 and len(outcomes) > 100)
    sys.exit("behind" in outcomes)
