"""REM-8: a revoked token is shut out within 10 s. A gateway is paused while a token is revoked, and that token's batches are sent 11 s later.
The gateway wakes, lets them in by its old view, and reads of the revocation before it asks any lab."""
import os, signal, sys, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.users import fill, is_recorded
from checks.harness.verdict import need

with staged("--labs", 3, "--researchers", 2, "--wan", "global") as mesh:
    fill(mesh)
    gateway = mesh.nodes("gateway")[0]
    os.kill(gateway["pid"], signal.SIGSTOP)
    with ThreadPoolExecutor(30) as pool:
        try:
            need("the token is revoked", is_recorded(mesh, "revoke-researcher", mesh.layout["researchers"][1]["name"]))
            time.sleep(11)
            asking = pool.map(lambda place: mesh.search(queries(1), researcher=place % 2, deadline_ms=30000)[0], range(20))
            fetching = pool.map(lambda _: call(mesh.layout["gateways"][0] + "/v1/peaks?lab=lab-0000&deposit=1&index=0", mesh.token(1))[0], range(10))
            time.sleep(0.3)
        finally:
            os.kill(gateway["pid"], signal.SIGCONT)
        statuses, fetches = list(asking), list(fetching)
print("a good token:", statuses[0::2], "\nthe revoked one:", statuses[1::2], "\nand for peaks:", fetches)
need("the good token is answered", 200 in statuses[0::2])
sys.exit(200 in statuses[1::2] or set(fetches) != {401})
