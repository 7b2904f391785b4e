"""With `where`, the hits are exact over the deposits whose contexts match. While a deposit is being corrected, a search may take
its old context or its new one. So it must not take a little of both.

A curator withdraws one deposit and corrects another at the same moment, while researchers search. `control` corrects 3 s later."""
import json
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import PRECURSOR, entry
from checks.harness.verdict import need, until

IS_CONTROL, LABS, ROUNDS = "control" in sys.argv, 4, 8
BEST, WITHDRAWN, SECOND, OTHER = "LVNELTEFAK", "LNVELTEFAK", "VLNELTEFAK", "VNLELTEFAK"


def peaks(case, count):
    """The more of the query's eight peaks, the higher the score. Each case has peaks of its own."""
    return {"mz": [200 + 40 * peak + case for peak in range(count)], "intensity": [100] * count}


with staged("--labs", LABS, "--wan", "global", "--researchers", 8) as mesh, ThreadPoolExecutor(128) as pool:
    def deposit(case, *entries):
        body = b"".join(entry(peptide, PRECURSOR, peaks(case, count)) for peptide, count in entries)
        return until("a deposit is taken", lambda: (mesh.at_lab(case % LABS, "/v1/deposits?name=a.mgf&organism=human", body)[1] or {}).get("deposit"))

    def curate(case):
        corrected, withdrawn, _ = numbers[case]
        withdrawal = pool.submit(mesh.at_lab, case % LABS, f"/v1/deposits/{withdrawn}", None, "DELETE")
        time.sleep(3 if IS_CONTROL else random.uniform(0, 0.25))
        return mesh.at_lab(case % LABS, f"/v1/deposits/{corrected}/context", b'{"organism": "mouse"}', "PUT")[0], withdrawal.result()[0]

    def ask(number):
        gateway, now = mesh.layout["gateways"][number % len(mesh.layout["gateways"])], cases
        spectra = [{"precursor_mz": PRECURSOR, "charge": 2, **peaks(case, 8)} for case in now]
        body = json.dumps({"spectra": spectra, "k": 2, "where": {"organism": ["human"]}, "deadline_ms": 3000}).encode()
        while cases is now:
            time.sleep(random.uniform(0, 0.1))
            status, answer = call(gateway + "/v1/search", mesh.token(number % 8), body)
            for case, result in zip(now, answer["results"] if status == 200 else []):
                if (lab := f"lab-{case % LABS:04}") in answer["coverage"]["covered"]:
                    held = [] if numbers[case][1] in answer["coverage"].get("retired", {}).get(lab, []) else [WITHDRAWN]
                    by_old, by_new, found = [BEST, *held, SECOND][:2], [*held, OTHER], [hit["peptide"] for hit in result["hits"]]
                    outcomes[
                        "exact" if found in (by_old, by_new) else f"{answer['status']} with {found}; the old context gives {by_old}, the new {by_new}"
                    ] += 1

    numbers = list(
        pool.map(lambda case: (deposit(case, (BEST, 8), (SECOND, 4)), deposit(case, (WITHDRAWN, 6)), deposit(case, (OTHER, 2))), range(LABS * ROUNDS))
    )
    outcomes = Counter()
    for turn in range(ROUNDS):
        cases = range(LABS * turn, LABS * (turn + 1))
        askers = [pool.submit(ask, number) for number in range(48)]
        time.sleep(0.7)
        statuses, cases = list(pool.map(curate, cases)), None
        for asker in askers:
            asker.result()
        need("the changes are confirmed", set(statuses) == {(200, 200)})
        if len(outcomes) > 1:
            break
    print(dict(outcomes), "in", turn + 1, "rounds")
    need("answers covered the labs", len(outcomes) > 1 or outcomes["exact"] > 2000)
    sys.exit(len(outcomes) > 1)
