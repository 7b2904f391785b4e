""""`POST /v1/renumbered` names each lab whose numbers are in doubt." "`--after` skips nothing."

A researcher searches file A, number 1. The lab and the directory go back to too old a backup, and B gets number 1. The directory alone is then restored from
the newer backup, while the lab cannot reach it. `search --after` must find B, warn or fail. With `control` the directory is only restarted that second time."""
import json
import shutil
import sys
import time

from checks.harness.faults import cut_off
from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.verdict import need, until, within
from checks.probes.kits.accepting import keep_accepting_losses

with staged("--labs", 1, "--network-faults") as mesh:
    keep_accepting_losses(mesh)
    replicas, labs = mesh.nodes("directory"), mesh.nodes("lab")
    (query := mesh.folder / "run.mgf").write_text(mgf(peptide_number(2), TITLE="B"))

    def restart(nodes, save=None, load=None):
        stop(mesh, *nodes)
        for node in nodes:
            if save:
                copy_folder(node["data_dir"], mesh.folder / save / node["name"])
            if load:
                shutil.rmtree(node["data_dir"]), copy_folder(mesh.folder / load / node["name"], node["data_dir"])
            start(mesh, node)
        all_well(replicas)

    def deposit(number):
        until("a receipt", lambda: mesh.deposit(0, library([number]).encode()) == 201)
        time.sleep(3)

    def search(name, *flags):
        done = mesh.run("search", query, "-o", out := mesh.folder / name, *flags)
        answer = done.returncode == 0 and json.loads(out.read_text())
        return answer and answer["status"] == "complete" and (len(answer["results"][0]["hits"]), answer["coverage"], done.stderr)

    restart(replicas + labs, save="older")
    deposit(1)
    need("the first search has no hit", until("a search", lambda: search("earlier.json"))[0] == 0)
    restart(replicas + labs, save="newer", load="older")
    deposit(2)
    cut_off(mesh, labs, replicas)
    time.sleep(1)
    restart(replicas, load="control" not in sys.argv and "newer")
    time.sleep(11)
    plain, later = within(5, lambda: search("plain.json")), within(5, lambda: search("later.json", "--after", mesh.folder / "earlier.json"))
    print(f"a plain search: {plain}\nwith --after: {later}")
sys.exit(bool(later) and not later[0])
