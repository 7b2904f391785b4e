"""promises.md: a retired deposit's hits stop within 10 s. A lab and all gateways are cut off from the directory, and not from each other.
The administrator retires one of the lab's deposits."""
import time

from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until


def the_hits_stop():
    with staged("--labs", 1, "--network-faults") as mesh:
        until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        until("it is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
        set_faults(mesh, cuts(mesh.nodes("directory"), mesh.nodes("gateway") + mesh.nodes("lab")))
        time.sleep(1)
        until("it is retired", lambda: mesh.run("admin", "retire", "lab-0000", 1, "--yes").returncode == 3, 0)
        time.sleep(10.5)
        hits, coverage = mesh.ask("PEPTIDEWWK")
        return hits and f"the answer has {hits}, with {coverage}"


judge(the_hits_stop)
