"""promises.md: a gateway that alone is cut off from the directory "learns of new deposits" from the labs, and goes on covering them.
Half of eight labs across the world take a small deposit three times a second. On one machine, a lab's log must count each batch once while another lab deposits."""
import json, threading, time
from contextlib import contextmanager

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import judge, until

QUERY = json.dumps({"spectra": [{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, **PEAKS}]}).encode()


@contextmanager
def cut_off_under_deposits(labs, *flags):
    with staged("--labs", labs, "--network-faults", *flags) as mesh:
        for lab in range(labs):
            until("each lab takes a deposit", lambda: mesh.deposit(lab, entry("PEPTIDEWWK")) == 201)
        until("all are searched", lambda: sum(mesh.ask("PEPTIDEWWK")[1]["covered"].values()) == labs)
        time.sleep(2)
        cut_off(mesh, mesh.nodes("gateway"), mesh.nodes("directory"))
        is_over = threading.Event()

        def curate(lab):
            while not is_over.wait(0.3):
                mesh.deposit(lab, b"# %d\n" % time.time_ns() + entry("PEPTIDEWWK"))

        for lab in range(labs // 2):
            threading.Thread(target=curate, args=(lab,)).start()
        try:
            time.sleep(11)
            yield mesh
        finally:
            is_over.set()


def missing_labs(mesh, rounds, pause=0):
    """What each answer lacks, or the status of a refusal."""
    for gateway in mesh.layout["gateways"] * rounds:
        status, answer = call(gateway + "/v1/search", mesh.token(0), QUERY)
        until("the gateway answers without the directory", lambda: status != 200 or answer["coverage"].get("stale_members"), 0)
        yield answer["coverage"]["missing"] if status == 200 else status
        time.sleep(pause)


def far_labs_stay_covered():
    with cut_off_under_deposits(8, "--wan", "global") as mesh:
        answers = list(missing_labs(mesh, 5))
    short = [missing for missing in answers if missing]
    print(f"  {len(short)} of {len(answers)} answers lack a lab:", short)
    # The simulated network loses packets, and a second trip across the world has little time to spare.
    return len(short) > len(answers) / 10 and "labs that had no fault are missing"


def a_quiet_lab_is_searched_once():
    with cut_off_under_deposits(2) as mesh:
        logged = lambda: sum(row["batches"] for row in mesh.at_lab(1, "/v1/searches?days=2")[1]["searchers"])
        before, sent = logged(), len(list(missing_labs(mesh, 10, pause=0.2)))
        print(f"  {sent} batches were sent, and {(counted := logged() - before)} logged")
    # A batch may be sent twice to get around a slow node.
    return counted > sent * 1.1 and "the log counts batches twice"


judge(far_labs_stay_covered, a_quiet_lab_is_searched_once)
