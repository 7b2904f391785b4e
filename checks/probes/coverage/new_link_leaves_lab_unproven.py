"""promises.md: without a directory, searches go on over every lab that can vouch, and losing one aggregator costs no coverage.
The directory is down, and the leaves are restarted in turn. A lab of three must never be `unproven` on the new links."""
import sys, time

from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import until

with staged("--labs", 2, "--lab-replicas", 3) as mesh:
    for lab in range(2):
        until("a deposit is taken", lambda: mesh.deposit(lab, entry("LVNELTEFAK")) == 201)
    until("both are searched", lambda: list(mesh.ask("LVNELTEFAK")[1]["covered"].values()) == [1, 1])
    for replica in mesh.nodes("directory"):
        mesh.kill(replica)
    until("the labs vouch", lambda: mesh.ask("LVNELTEFAK")[1].get("stale_members"))
    answers = []
    for leaf in [node for node in mesh.nodes("aggregator") if node["name"].startswith("leaf")] * 6:
        mesh.kill(leaf)
        time.sleep(0.5)
        mesh.restart(leaf)
        end = time.monotonic() + 3
        while time.monotonic() < end:
            answers.append(mesh.ask("LVNELTEFAK")[1])
            time.sleep(0.02)
    unproven = sum("unproven" in coverage["missing"].values() for coverage in answers)
    complete = sum(len(coverage["covered"]) == 2 for coverage in answers)
    print(f"of {len(answers)} answers, {complete} cover both labs, and {unproven} call one unproven")
    sys.exit(unproven > 0 or not complete)
