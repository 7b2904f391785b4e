"""G8. withdrawal.md: "If only one deposit is lost, send its file again". GEN-1: restarting a node may cost time, and no more.

A lab goes back together with the directory, and is `damaged` for one deposit. It refuses a new file, and its node is restarted. It must still take
the lost file. With `control` the node is not restarted."""
import sys
import time

from checks.harness.curating import command
from checks.harness.nodes import paused
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, until
from checks.probes.kits.old_disks import back_up, go_back

with staged("--labs", 1) as mesh:
    lab, *replicas = nodes = mesh.nodes("lab") + mesh.nodes("directory")
    need("the first deposit", mesh.deposit(0, library([1]).encode()) == 201)
    with paused(*nodes):
        time.sleep(0.3)
        back_up(mesh, nodes)
    (lost := mesh.folder / "lost.mgf").write_text(library([2]))
    need("the second deposit", command(mesh, "deposit", lost))
    time.sleep(3)
    stop(mesh, *nodes)
    go_back(mesh, nodes)
    for node in nodes:
        start(mesh, node)
    until("the lab is damaged", lambda: mesh.ask("AEFVEVTK")[1]["missing"] == {"lab-0000": "damaged"})
    time.sleep(2)
    until("a new file is refused", lambda: "damaged" in str(mesh.at_lab(0, "/v1/deposits", library([9]).encode())[1]))
    if "control" not in sys.argv:
        stop(mesh, lab)
        start(mesh, lab)
    is_taken = command(mesh, "deposit", lost, "--retry-for", 15)
sys.exit(not is_taken)
