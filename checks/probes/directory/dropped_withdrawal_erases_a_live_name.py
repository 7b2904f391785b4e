"""withdrawal.md: "a node that has lost its disk still reads the names".

Two histories share 1,020 deposits. The directory's has withdrawn its own number 1022. The operator settles for the lab's files, so 1022 is now a live deposit
of another file. The directory then passes 262,144 revisions (an hour of a large mesh; here, sheets of researchers), and the lab's node loses its disk.
Deposit 1022 must keep its name. With the argument `control` nothing is withdrawn."""
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, health
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, until
from checks.probes.kits.accepting import keep_accepting_losses

with staged("--labs", 1) as mesh, ThreadPoolExecutor(8) as pool:
    keep_accepting_losses(mesh)
    replicas, lab = mesh.nodes("directory"), mesh.node("lab-0000")

    def receipt(nth):
        body = library([nth]).encode()
        return until("a receipt", lambda: (reply := mesh.at_lab(0, f"/v1/deposits?name=run-{nth}.mgf", body))[0] in (200, 201) and reply[1])

    def restart(save=None, load=None, of=()):
        stop(mesh, *replicas, lab)
        for node in [*replicas, lab]:
            if save:
                copy_folder(node["data_dir"], mesh.folder / save / node["name"])
            if node in of:
                shutil.rmtree(node["data_dir"])
                copy_folder(mesh.folder / load / node["name"], node["data_dir"])
            start(mesh, node)
        all_well(replicas)

    def rows():
        return until("the list", lambda: (mesh.at_lab(0, "/v1/deposits")[1] or {}).get("deposits"), 60)

    list(pool.map(receipt, range(1020)))
    restart(save="shared")
    kept = receipt(2000)
    [receipt(nth) for nth in range(2001, 2010)]
    restart(save="first", load="shared", of=[*replicas, lab])
    other = [receipt(nth) for nth in range(3000, 3010)][1]
    if "control" not in sys.argv:
        until("the withdrawal", lambda: mesh.run("withdraw", other["digest"], "--lab", "lab-0000", "--yes").returncode == 0)
    time.sleep(3)
    restart(load="first", of=[lab])
    until("the number is in dispute", lambda: "the number 1021 " in health(lab)[1])
    need("it is settled", mesh.run("lab", "settle", 1021, "--keep", kept["digest"], "--lab", "lab-0000").returncode == 0)
    time.sleep(12)
    need("the lab has the name", (before := rows()[1021])["name"] == "run-2001.mgf" and not before["withdrawn"])
    for nth in range(28):
        (sheet := mesh.folder / "sheet.csv").write_text("name\n" + "".join(f"p{nth}-{row}\n" for row in range(5000)))
        need("a sheet", mesh.run("admin", "add-researchers", sheet, "--tokens", mesh.folder / f"tokens-{nth}.csv").returncode == 0)
    time.sleep(3)
    stop(mesh, lab)
    shutil.rmtree(lab["data_dir"])
    start(mesh, lab)
    after = rows()[1021]
print("before:", before, "\non an empty disk:", after)
sys.exit(after.get("name") != before["name"])
