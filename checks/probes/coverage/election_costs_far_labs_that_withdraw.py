"""promises.md: what a fault of a minority of the directory costs is that "deposits may wait a few seconds". Sixteen labs across the world withdraw
a deposit once a second, and every gateway is asked five times a second. The directory's leader is stopped for 5 s, three times."""
import json, os, signal, threading, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.nodes import leader_of
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import judge, until

LABS = 16
QUERY = json.dumps({"spectra": [{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, **PEAKS}]}).encode()


def count_lacking(mesh, seconds):
    def lacks_a_lab(gateway):
        status, answer = call(gateway + "/v1/search", mesh.token(0), QUERY)
        return status != 200 or bool(answer["coverage"]["missing"])

    with ThreadPoolExecutor(64) as pool:
        asked = []
        for _ in range(5 * seconds):
            asked += [pool.submit(lacks_a_lab, gateway) for gateway in mesh.layout["gateways"]]
            time.sleep(0.2)
        return sum(one.result() for one in asked), len(asked)


def an_election_costs_no_lab():
    with staged("--labs", LABS, "--wan", "global") as mesh:
        is_over = threading.Event()

        def curate(lab):
            while not is_over.wait(1):
                status, receipt = mesh.at_lab(lab, "/v1/deposits?name=run.mgf", b"# %d\n" % time.time_ns() + entry("PEPTIDEWWK"))
                if status == 201:
                    mesh.at_lab(lab, f"/v1/deposits/{receipt['deposit']}", method="DELETE")

        for lab in range(LABS):
            until("each lab takes a deposit", lambda: mesh.deposit(lab, entry("PEPTIDEWWK")) == 201)
            threading.Thread(target=curate, args=(lab,), daemon=True).start()
        lost = 0
        for _ in range(3):
            time.sleep(4)
            before, leader = count_lacking(mesh, 5), leader_of(mesh.nodes("directory"))
            os.kill(leader["pid"], signal.SIGSTOP)
            try:
                during = count_lacking(mesh, 5)
            finally:
                os.kill(leader["pid"], signal.SIGCONT)
            print("  answers that lack a lab: %d of %d before, and %d of %d without the leader" % (*before, *during), flush=True)
            lost += during[0]
        is_over.set()
    return lost > 3 and f"{lost} answers lack a healthy lab"


judge(an_election_costs_no_lab)
