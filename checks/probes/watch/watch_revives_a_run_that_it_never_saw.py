"""searching.md: `lab watch` never revives a withdrawn deposit.

Between two looks of the watcher, a run is deposited by hand and withdrawn. The lab, the directory and the gateways then go back to a backup, and the run
comes into the watched folder. It must give no hit. With `control` the watcher restarts, and so looks, before the restore."""
import sys
import time

from checks.harness.nodes import all_well, paused
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number
from checks.harness.users import await_complete, await_count, hits_of, start_watch
from checks.harness.verdict import need, until
from checks.probes.kits.old_disks import back_up, forget_tips, go_back

with staged("--labs", 1) as mesh:
    nodes, log, run = [*mesh.nodes("directory"), *mesh.nodes("lab"), *mesh.nodes("gateway")], mesh.folder / "watch.log", library(range(20))
    (folder := mesh.folder / "finished").mkdir()
    (folder / "first.mgf").write_text(library(range(20, 40)))
    watcher = start_watch(mesh, folder, log, "--settle", 1)
    await_count(mesh, "lab-0000", 1)
    time.sleep(5)
    with paused(*nodes):
        back_up(mesh, nodes)
    until("a receipt", lambda: mesh.deposit(0, run.encode()) == 201)
    need("it is withdrawn", mesh.run("withdraw", 2, "--yes", "--lab", "lab-0000").returncode == 0)
    if "control" in sys.argv:
        watcher.kill(), watcher.wait()
        start_watch(mesh, folder, log, "--settle", 1)
    time.sleep(8)
    stop(mesh, *nodes)
    forget_tips(mesh)
    go_back(mesh, nodes)
    for node in nodes:
        start(mesh, node)
    all_well(nodes)
    (folder / "run.mgf").write_text(run)
    until("the watcher decides", lambda: "run.mgf" in log.read_text(), 90)
    time.sleep(10)
    await_complete(mesh)
    print(log.read_text(), "The withdrawn run has", len(hits := hits_of(mesh, peptide_number(0))), "hits")
sys.exit(bool(hits))
