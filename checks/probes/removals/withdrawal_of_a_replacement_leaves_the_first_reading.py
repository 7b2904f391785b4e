"""REMOVE-1: after a confirmed withdrawal, hits stop within 10 s.

In a lab of three, a node dies during `--replace` with a corrected table, when its peers have the file. The curator repeats it at one of them, and withdraws
deposit 2. The node then returns with its disk. The run must give no hit. With `control` the node does not die."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.nodes import all_well, paused
from checks.harness.replaced_run import command, deposit, searched
from checks.harness.scene import staged, start, stop
from checks.harness.verdict import need, unstaged, within

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))

with staged("--labs", 1, "--lab-replicas", 3) as mesh, ThreadPoolExecutor() as pool:
    first, second, _ = mesh.nodes("lab")
    need("the first deposit", deposit(mesh, 20))
    time.sleep(3)
    with paused(*mesh.nodes("directory")):  # This only holds the replacement still, so that the crash meets it.
        replacing = pool.submit(deposit, mesh, 30, "--replace=1", "--url", first["status_url"], "--retry-for", 1)
        need("a peer has the file", within(10, lambda: len(list(Path(second["data_dir"], "log").glob("*.deposit"))) == 2, pause=0.0002))
        if not CONTROL:
            stop(mesh, first)
    need("the replacement", replacing.result() or deposit(mesh, 30, "--replace=1", "--url", second["status_url"]))
    need("the replacement is searched", within(40, lambda: searched(mesh, 30) == [2]))
    time.sleep(11)
    print("the run is searched in", searched(mesh))
    need("the withdrawal", command(mesh, "withdraw", 2, "--yes", "--url", second["status_url"]))
    if not CONTROL:
        start(mesh, first)
    all_well([first], 60)
    time.sleep(20)
    command(mesh, "status")
    print("after the withdrawal it is searched in", found := searched(mesh))
sys.exit(bool(found))
