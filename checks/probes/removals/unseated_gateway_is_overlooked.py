"""P56 again. The contract: "A removal exits with 3 if a gateway has not confirmed it".

As in P56's probe, a gateway is frozen while a second has its name.
Here the leaf on its machine freezes too, so the gateway loses its seat after 5 s.
With `control`, the gateway freezes alone."""
import signal
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh

with founded(OperatedMesh) as mesh:
    mesh.admin("add-researcher", "bo")
    mesh.configure("moved", "gateway", "gateway-1", http_listen=mesh.new_address())
    mesh.start("moved")
    mesh.until_healthy("moved")
    time.sleep(8)
    for name in ["gateway-1"] if "control" in sys.argv else ["gateway-1", "leaf-1"]:
        mesh.running[name].send_signal(signal.SIGSTOP)
        time.sleep(2)
    ends = [mesh.run("admin", *words) for words in (["revoke-researcher", "bo"], ["check-removals"])]
    print(*[f"exit {done.returncode}: {done.stdout} {done.stderr[:160]}" for done in ends], sep="\n")
    sys.exit(any(done.returncode == 0 for done in ends))
