"""The audit's L3: a fault is not felt five seconds after its end. All replicas of a directory that spans the world are down until the gateways' views have expired.
After their restart the election, the head start for revocations and the settling of the new era add up, and answers stay partial meanwhile."""
import sys, time

from checks.harness.scene import staged
from checks.harness.spectra import noise
from checks.harness.verdict import need, until

with staged("--labs", 8, "--spectra-per-lab", 1000, "--wan", "global") as mesh:
    batch, felt = noise(5), []
    is_complete = lambda: (mesh.search(batch)[1] or {}).get("status") == "complete"
    for _ in range(3):
        until("an answer is complete", is_complete)
        for replica in mesh.nodes("directory"):
            mesh.kill(replica)
        time.sleep(13)
        need("the view has expired", not is_complete())
        for replica in mesh.nodes("directory"):
            mesh.restart(replica)
        restarted = last_partial = time.monotonic()
        while (sent := time.monotonic()) < restarted + 30 and not is_complete():
            last_partial = sent
        felt.append(last_partial - restarted)
        print(f"the last partial answer was to a batch sent {felt[-1]:.1f} s after the restart")
        time.sleep(3)
sys.exit(max(felt) > 5)
