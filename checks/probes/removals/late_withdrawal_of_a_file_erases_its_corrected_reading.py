"""TS4. "Data that was confirmed as saved is never lost" (GEN-3). "A replacement with a receipt is never lost or erased" (REPLACE-2).

A script withdraws a deposit with `DELETE /v1/files/DIGEST`. The request lies in a paused node's socket, and its repeat is confirmed by another node.
The curator then publishes a corrected reading with `--replace=1`, as withdrawal.md says, and gets a receipt. The paused node wakes.
The new deposit must stay.

With `control`, the corrected reading is published with `--revive 1`."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.curating import searched
from checks.harness.launcher import run
from checks.harness.nodes import all_well, paused
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.verdict import need, until

with staged("--labs", 1, "--lab-replicas", 3) as mesh, ThreadPoolExecutor() as pool:
    token, nodes = mesh.layout["labs"][0]["token"], mesh.nodes("lab")
    all_well(nodes)
    receipt = until("the deposit", lambda: (reply := mesh.at_lab(0, "/v1/deposits?name=run.mgf", library(range(1, 21)).encode()))[0] < 300 and reply[1])
    (corrected := mesh.folder / "corrected.mgf").write_text(library(range(1, 16)))

    def withdraw(node):
        return call(f"{node['status_url']}/v1/files/{receipt['digest']}", token, None, "DELETE", timeout=90)

    with paused(nodes[2]):
        late = pool.submit(withdraw, nodes[2])
        until("the withdrawal", lambda: withdraw(nodes[0])[0] == 200)
        done = run("deposit", corrected, "--revive=1" if "control" in sys.argv else "--replace=1", "--url", nodes[0]["status_url"], "--token", token)
        need(f"the corrected reading gets a receipt: {done.stderr}", done.returncode == 0)
        until("it is searched", lambda: searched(mesh) == [2])
    print("the late request:", late.result())
    time.sleep(15)
    print("searched:", found := searched(mesh), "files in the logs:", len(list(mesh.folder.glob("data/lab-0000*/log/*.deposit"))))
sys.exit(found != [2])
