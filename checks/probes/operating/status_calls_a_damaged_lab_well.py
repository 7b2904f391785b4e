"""OPS-1: `status` "exits with 2 if any is in trouble."

A lab has lost its disk, and says so. It is then cut off from the directory, and not from its leaves. With CONTROL=1 it is not cut off."""
import os, shutil, time

from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until


def the_lab_is_still_in_trouble():
    with staged("--labs", 1, "--network-faults") as mesh:
        until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        node = mesh.nodes("lab")[0]
        mesh.kill(node)
        time.sleep(0.5)
        shutil.rmtree(mesh.folder / "data/lab-0000")
        mesh.restart(node)
        until("`status` names the damage", lambda: "must be restored" in mesh.run("status").stdout)
        if not os.environ.get("CONTROL"):
            set_faults(mesh, cuts(mesh.nodes("directory"), [node]))
        time.sleep(12)
        if (status := mesh.run("status")).returncode == 0:
            return f"{[line for line in status.stdout.splitlines() if 'lab-0000' in line]}, while answers say {mesh.ask('PEPTIDEWWK')[1]}"


judge(the_lab_is_still_in_trouble)
