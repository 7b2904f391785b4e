"""promises.md: "a number never changes its content". One node of a lab holds a file as an earlier release read it, and the other
as this one does. Neither has a record, and both ask a slow directory for one."""
import sys, time
from pathlib import Path

from checks.harness.faults import cut_off, set_faults
from checks.harness.nodes import paused
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import await_count, listed
from checks.harness.verdict import until, within
from checks.probes.kits.old_deposit import DIGEST, FILE, SAVED, order_adoption

log_file = lambda node: Path(node["data_dir"]) / "log" / f"{DIGEST}.deposit"

with staged("--labs", 2, "--lab-replicas", 2, "--network-faults") as mesh:
    named = {node["name"]: node for node in mesh.nodes("lab")}
    new, old = named["lab-0000"], named["lab-0000-1"]
    until("a first deposit is saved", lambda: mesh.deposit(0, library([1]).encode()) == 201)
    until("another lab reads the file", lambda: mesh.deposit(1, FILE, "old.msp") == 201)
    await_count(mesh, "lab-0000", 1)
    for node, reading in (new, log_file(named["lab-0001"]).read_bytes()), (old, SAVED):
        mesh.kill(node)
        log_file(node).write_bytes(reading)
        order_adoption(node["data_dir"])
    cut_off(mesh, [new["name"]], [old["name"]])
    time.sleep(1)
    mesh.restart(new), mesh.restart(old)
    time.sleep(4)
    with paused(*mesh.nodes("directory")):
        set_faults(mesh)
        time.sleep(2.5)
    until("both nodes list it", lambda: all(len(listed(mesh, node=node)) == 2 for node in (0, 1)))
    is_one = within(20, lambda: log_file(new).read_bytes() == log_file(old).read_bytes())
    print("the two nodes hold", "one reading" if is_one else "two readings", "as deposit 2")
sys.exit(not is_one)
