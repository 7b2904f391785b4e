"""deposits.md: "a withdrawal of the run also ends its unfinished replacement", and a withdrawn deposit "is replaced only if you give its number".

`--replace` with a corrected table is retrying at a node that is down. The run is withdrawn at another node, and that is confirmed.
Then the node returns. The run must give no hit. With `control` the command has given up before the withdrawal."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.curating import command, deposit, searched
from checks.harness.scene import staged, start, stop
from checks.harness.verdict import need, unstaged

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))


with staged("--labs", 1, "--lab-replicas", 3) as mesh, ThreadPoolExecutor() as pool:
    first, second, _ = mesh.nodes("lab")
    need("the first deposit", deposit(mesh, 20))
    stop(mesh, first)
    replacing = pool.submit(deposit, mesh, 30, "--replace", "--url", first["status_url"], "--retry-for", 1 if CONTROL else 30)
    replacing.result() if CONTROL else time.sleep(2)
    need("the withdrawal", command(mesh, "withdraw", 1, "--yes", "--url", second["status_url"]))
    start(mesh, first)
    replacing.result()
    time.sleep(11)
    print("the withdrawn run is searched in", found := searched(mesh))
sys.exit(bool(found))
