"""The audit's L3: five seconds after a fault ends, its labs are covered again. Every node of a mesh that spans the world is killed and started again.
The election, the head start for revocations and each lab's check of its ledger follow each other, and the farthest labs are missing meanwhile."""
import sys, time

from checks.harness.scene import staged
from checks.harness.spectra import noise
from checks.harness.verdict import until

LABS = 12  # As in the audit.

with staged("--labs", LABS, "--lab-replicas", 3, "--spectra-per-lab", 1000, "--wan", "global") as mesh:
    batch, felt = noise(5), []
    coverage = lambda: (mesh.search(batch)[1] or {}).get("coverage", {"covered": {}, "missing": "no answer"})
    for _ in range(3):
        until("every lab is covered", lambda: len(coverage()["covered"]) == LABS)
        time.sleep(2)
        for node in mesh.layout["nodes"]:
            mesh.kill(node)
        time.sleep(2)
        # The directory comes last, or it would have had the time that it takes to start the rest.
        for node in sorted(mesh.layout["nodes"], key=lambda node: node["role"] == "directory"):
            mesh.restart(node)
        restarted = last_short = time.monotonic()
        missing = None
        while (sent := time.monotonic()) < restarted + 30 and len((seen := coverage())["covered"]) < LABS:
            last_short, missing = sent, seen["missing"]
            time.sleep(0.05)
        felt.append(last_short - restarted)
        print(f"the last batch that missed a lab was sent {felt[-1]:.1f} s after the restart: {missing}")
sys.exit(max(felt) > 5)
