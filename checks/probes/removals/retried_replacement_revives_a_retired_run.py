"""G22. REMOVE-7. deposits.md: "a withdrawal or retirement of the run also ends its unfinished replacement." A gap in the fix of G10.

One node of two is down, so `deposit --replace=1` keeps trying. The administrator retires deposit 1, and the node returns. The run must not be
searched again. With `control` the command has given up by then."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.curating import deposit, searched
from checks.harness.scene import staged, start, stop
from checks.harness.verdict import need, until, within

with staged("--labs", 1, "--lab-replicas", 2) as mesh:
    first, second = mesh.nodes("lab")
    need("the run", deposit(mesh, 20, "--disease", "Ebola"))
    time.sleep(2)
    stop(mesh, second)
    replacing = ThreadPoolExecutor().submit(deposit, mesh, 30, "--replace=1", "--url", first["status_url"], "--retry-for", 0 if "control" in sys.argv else 60)
    time.sleep(4)
    need("the retirement", mesh.run("admin", "retire", "lab-0000", 1, "--yes").returncode == 0)
    until("the hits stop", lambda: not searched(mesh))
    time.sleep(2)
    start(mesh, second)
    replacing.result()
    print("a complete answer has the run in the deposits", found := within(5, lambda: searched(mesh)))
sys.exit(bool(found))
