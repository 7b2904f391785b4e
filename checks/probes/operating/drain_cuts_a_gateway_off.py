"""guide/tree.md: after `admin drain`, "you can then stop the node at no cost". It "exits with 3 and names the nodes that are still there [...]
because they reach or allow no other". gateway-1 may dial only regional-0, by the documented settings, and regional-0 is drained.
With `control`, the gateway may dial both regionals."""
import re
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    if "control" not in sys.argv[1:]:
        file = mesh.folder / "gateway-1/node.toml"
        file.write_text(re.sub(r"(?m)^aggregators = .*$", f'aggregators = ["{mesh.at(7200)}"]\nallowed_aggregators = []', file.read_text()))
    mesh.restart("gateway-1")
    time.sleep(4)
    until("all is well", lambda: mesh.search([1], 1)[0] == "complete" and mesh.run("status").returncode == 0)
    done = mesh.run("admin", "drain", "regional-0")
    print(f"exit {done.returncode}: {done.stdout.strip()} Before it is stopped, gateway-1 says {mesh.search([1], 1)[:2]}")
    if done.returncode == 0:
        mesh.stop("regional-0")
    holds = within(8, lambda: mesh.search([1], 1)[0] == "complete") or done.returncode and "gateway-1" in done.stdout + done.stderr
    print("holds" if holds else f"afterwards it says {mesh.search([1], 1)[:2]}")
    sys.exit(not holds)
