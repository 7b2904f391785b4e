"""promises.md: "A deposit's context is saved as the deposit is". directory.md, of a settlement: "The other history's files get new numbers."

Two histories share two deposits. The directory's fourth has a confirmed context. The operator settles number 3 for the lab's file, and deposits the
directory's files again, as told. A search with a filter must find that deposit. With the argument `control` the operator keeps the directory's file.
With `restart` the lab's node is restarted before the search."""
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, health
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry, library
from checks.harness.verdict import need, until, within
from checks.probes.kits.accepting import keep_accepting_losses

with staged("--labs", 1) as mesh, ThreadPoolExecutor(8) as pool:
    keep_accepting_losses(mesh)
    replicas, lab = mesh.nodes("directory"), mesh.node("lab-0000")

    def receipt(nth):
        body = entry("PEPTIDEWWK") if nth == "serum" else library([nth]).encode()
        return until("a receipt", lambda: (reply := mesh.at_lab(0, f"/v1/deposits?name=run-{nth}.mgf", body))[0] in (200, 201) and reply[1])

    def with_context():
        digest = receipt("serum")["digest"]
        until("the context", lambda: mesh.run("lab", "context", digest, "--tissue", "serum", "--lab", "lab-0000").returncode == 0)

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

    list(pool.map(receipt, range(2)))
    restart(save="shared")
    labs = receipt(2000)
    restart(save="first", load="shared", of=[*replicas, lab])
    directorys = receipt(3000)
    with_context()
    restart(load="first", of=[lab])
    until("the number is in dispute", lambda: "the number 3 " in health(lab)[1])
    kept = directorys if "control" in sys.argv else labs
    need("it is settled", mesh.run("lab", "settle", 3, "--keep", kept["digest"], "--lab", "lab-0000").returncode == 0)
    time.sleep(5)
    receipt(3000)
    number = receipt("serum")["deposit"]
    if "restart" in sys.argv:
        stop(mesh, lab)
        start(mesh, lab)
    time.sleep(12)
    until("it is searched", lambda: "PEPTIDEWWK" in mesh.ask("PEPTIDEWWK")[0])
    within(30, lambda: "PEPTIDEWWK" in mesh.ask("PEPTIDEWWK", where={"tissue": ["serum"]})[0])
    hits, coverage = mesh.ask("PEPTIDEWWK", where={"tissue": ["serum"]})
    print(rows()[number - 1], health(lab), f"the search for `tissue=serum` gives {hits} with {coverage}", sep="\n")
sys.exit("PEPTIDEWWK" not in hits)
