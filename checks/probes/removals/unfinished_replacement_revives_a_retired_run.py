"""G10. REMOVE-7: "`admin retire` exits 0 only if the hits have stopped everywhere."

A `--replace` fails, and its file stays on one node of three, which stops. The administrator retires the run's only deposit. When the node
returns, the run must not be searched again. With `control` its curator withdraws it instead."""
import sys
import time
from pathlib import Path

from checks.harness.curating import command, deposit, searched
from checks.harness.nodes import all_well
from checks.harness.scene import staged, start, stop
from checks.harness.verdict import need, until, within

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    first, *others = nodes = mesh.nodes("lab")
    need("the run", deposit(mesh, 20, "--disease", "Ebola"))
    until("all nodes have it", lambda: all(any(Path(it["data_dir"], "log").glob("*.deposit")) for it in nodes))
    time.sleep(2)
    for drafts in (broken := [Path(it["data_dir"], "drafts") for it in others]):
        drafts.rename(drafts.with_name("aside")), drafts.touch()
    need("the replacement gets no receipt", not deposit(mesh, 30, "--replace=1", "--url", first["status_url"], "--retry-for", 1))
    stop(mesh, first)
    for drafts in broken:
        drafts.unlink(), drafts.with_name("aside").rename(drafts)

    removal = ("withdraw", 1, "--lab", "lab-0000") if "control" in sys.argv else ("admin", "retire", "lab-0000", 1)
    need("the removal", mesh.run(*removal, "--yes").returncode == 0)
    until("the hits stop", lambda: not searched(mesh))
    time.sleep(3)
    start(mesh, first)
    all_well(nodes)
    print("a complete answer has the run in the deposits", found := within(15, lambda: searched(mesh)))
    command(mesh, "lab", "context")
sys.exit(bool(found))
