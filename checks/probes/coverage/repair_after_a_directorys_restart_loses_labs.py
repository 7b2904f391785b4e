"""promises.md: a lab of one node can always vouch, also around a restart of the directory. Labs keep depositing while it restarts.
Each search with a deadline of 2.5 s needs a repair. One with 3.5 s never does, and must lack no fewer labs."""
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until

LABS, REPAIRED_MS, PLAIN_MS = 4, 2500, 3500


def a_repair_costs_no_lab():
    with staged("--labs", LABS, "--wan", "global", "--set", "gateway.repair_drill_every=1") as mesh:
        is_over, asked = threading.Event(), {REPAIRED_MS: [], PLAIN_MS: []}

        def curate(lab):
            while not is_over.wait(0.1):
                mesh.deposit(lab, b"# %d\n" % time.time_ns() + entry("PEPTIDEWWK"))

        for lab in range(LABS):
            until("each lab takes a deposit", lambda lab=lab: mesh.deposit(lab, entry("PEPTIDEWWK")) == 201)
            for _ in range(3):
                threading.Thread(target=curate, args=(lab,), daemon=True).start()
        with ThreadPoolExecutor(64) as pool:
            for _ in range(3):
                until("all labs are covered", lambda: len(mesh.ask("PEPTIDEWWK", deadline_ms=REPAIRED_MS)[1]["covered"]) == LABS)
                for step in (mesh.kill, mesh.restart):
                    for replica in mesh.nodes("directory"):
                        step(replica)
                    time.sleep(0.5)
                for _ in range(100):
                    for deadline, answers in asked.items():
                        answers.append(pool.submit(mesh.ask, "PEPTIDEWWK", deadline_ms=deadline))
                    time.sleep(0.1)
        is_over.set()
    repaired, plain = (sum("unproven" in answer.result()[1]["missing"].values() for answer in answers) for answers in asked.values())
    print(f"  of 300 answers each, {repaired} with a repair and {plain} without one call a lab unproven")
    return repaired > plain + 2 and "repairs lose healthy labs"


judge(a_repair_costs_no_lab)
