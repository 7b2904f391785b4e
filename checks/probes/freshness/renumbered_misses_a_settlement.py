"""`POST /v1/renumbered` names each lab whose numbers are in doubt, and `search --after` skips nothing: it searches all of a lab that
was renumbered. So once `lab settle` has given number 1 to another file, neither may trust an earlier count of 1.

Two histories dispute the number, and the operator keeps the lab's file. `control` restarts the gateways after that."""
import json
import shutil
import sys
import time

from checks.harness.client import call
from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, health, until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, mgf, peptide_number, spectrum_of
from checks.harness.verdict import need, until
from checks.probes.kits.accepting import keep_accepting_losses

LAB, WANTED = "lab-0000", peptide_number(1)

with staged("--labs", 1) as mesh:
    keep_accepting_losses(mesh)
    replicas, lab = mesh.nodes("directory"), mesh.node(LAB)
    (query := mesh.folder / "unknown.mgf").write_text(mgf(WANTED, TITLE="unknown"))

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

    def deposit(number):
        return until("a receipt", lambda: (reply := mesh.at_lab(0, "/v1/deposits?name=a.mgf", library([number]).encode()))[0] in (200, 201) and reply[1])

    def complete_answer():
        return (answer := mesh.search([spectrum_of(WANTED)])[1] or {}).get("status") == "complete" and answer

    def search(name, *flags):
        done = mesh.run("search", query, "-o", out := mesh.folder / name, *flags)
        return done, json.loads(out.read_text()) if done.returncode == 0 else None

    restart(save="empty")
    kept = deposit(1)
    restart(save="first", load="empty", of=[*replicas, lab])
    need("both files got number 1", kept["deposit"] == deposit(2)["deposit"] == 1)
    time.sleep(3)
    until("the lab is covered", complete_answer)
    earlier = search("earlier.json")[1]
    need("the researcher has searched the other file", earlier and earlier["coverage"]["covered"] == {LAB: 1} and not earlier["results"][0]["hits"])

    restart(load="first", of=[lab])
    until("the number is in dispute", lambda: "the number 1 " in health(lab)[1])
    time.sleep(5)
    until("it is settled", lambda: mesh.run("lab", "settle", 1, "--keep", kept["digest"], "--lab", LAB).returncode == 0)
    deposit(2)  # It is now a lost deposit with a new number.
    now = until(
        "deposit 1 is the kept file", lambda: (answer := complete_answer()) and [hit["deposit"] for hit in answer["results"][0]["hits"]] == [1] and answer
    )
    if "control" in sys.argv:
        stop(mesh, *mesh.nodes("gateway"))
        for gateway in mesh.nodes("gateway"):
            start(mesh, gateway)
        until_healthy(*mesh.nodes("gateway"))
    time.sleep(12)

    question = json.dumps({"eras": [earlier["coverage"]["era"], now["coverage"]["era"]], "counts": {LAB: 1}}).encode()
    doubts = [call(gateway + "/v1/renumbered", mesh.token(0), question) for gateway in mesh.layout["gateways"]]
    done, later = search("later.json", "--after", mesh.folder / "earlier.json")
    print("/v1/renumbered:", doubts)
    print("search --after: exit", done.returncode, later and {key: later[key] for key in ("status", "coverage", "results")}, repr(done.stderr))
    need("the gateways and the command answer", all(status == 200 for status, _ in doubts) and later and LAB in later["coverage"]["covered"])
    sys.exit(any(LAB not in body["labs"] for _, body in doubts) or not later["results"][0]["hits"])
