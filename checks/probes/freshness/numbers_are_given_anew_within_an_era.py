""""`POST /v1/renumbered` names each lab whose numbers are in doubt." "`--after` skips nothing."

The directory is restored while a lab cannot reach it. The lab vouches for its two deposits, and a `complete` answer counts them under the NEW era.
Then the lab's disk goes back to the same backup, and a new file gets number 2. `search --after` must find it, or warn. The gateways have no fault.
With `control`, the earlier search is made before the directory is restored."""
import json
import shutil
import sys
import time

from checks.harness.client import call
from checks.harness.faults import cut_off, set_faults
from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, paused
from checks.harness.scene import staged, stop
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need, until
from checks.probes.kits.accepting import keep_accepting_losses

OLD, LOST, NEW = map(peptide_number, range(3))

with staged("--labs", 1, "--network-faults") as mesh:
    keep_accepting_losses(mesh)
    (lab,), replicas, folder = mesh.nodes("lab"), mesh.nodes("directory"), mesh.folder
    (folder / "run.mgf").write_text(mgf(NEW, TITLE="new"))

    def deposit(peptide):
        status, receipt = mesh.at_lab(0, "/v1/deposits?name=run.mgf", mgf(peptide, SEQ=peptide).encode())
        return status in (200, 201) and receipt["deposit"]

    def search(out, *flags, not_in=None):
        ended = mesh.run("search", folder / "run.mgf", "-o", folder / out, *flags)
        answer = ended.returncode == 0 and json.loads((folder / out).read_text())
        if answer and answer["status"] == "complete" and answer["coverage"]["era"] != not_in:
            return [hit["peptide"] for result in answer["results"] for hit in result["hits"]], answer["coverage"], ended.stderr

    def go_back(*nodes):
        stop(mesh, *nodes)
        for node in nodes:
            shutil.rmtree(node["data_dir"])
            copy_folder(folder / f"{node['role']}.backup", node["data_dir"])
            mesh.restart(node)

    need("the first deposit is saved", until("a receipt", lambda: deposit(OLD)) == 1)
    time.sleep(1)
    with paused(replicas[0], lab):
        time.sleep(0.1)
        copy_folder(replicas[0]["data_dir"], folder / "directory.backup")
        copy_folder(lab["data_dir"], folder / "lab.backup")
    need("the second deposit is saved", until("a receipt", lambda: deposit(LOST)) == 2)
    _, before, _ = until("a search", lambda: search("earlier.json"))

    cut_off(mesh, [lab], replicas)
    time.sleep(1)
    go_back(*replicas)
    _, meanwhile, _ = until("a search in the new era", lambda: search("other.json" if "control" in sys.argv else "earlier.json", not_in=before["era"]))
    go_back(lab)
    set_faults(mesh)
    all_well([lab])
    number = until("a receipt", lambda: deposit(NEW))
    time.sleep(11)
    need("a plain search finds the new deposit", NEW in until("a search", lambda: search("plain.json"))[0])

    earlier = json.loads((folder / "earlier.json").read_text())["coverage"]
    found, now, said = until("the later search", lambda: search("later.json", "--after", folder / "earlier.json"))
    named = call(mesh.layout["gateways"][0] + "/v1/renumbered", mesh.token(0), json.dumps({"eras": [earlier["era"]], "counts": earlier["covered"]}).encode())
    print(
        f"earlier: {earlier}\nthe new file is deposit {number}, "
        f"and the lab's list has renumbered={mesh.at_lab(0, '/v1/deposits?confirmed=true')[1].get('renumbered')}"
    )
    print(f"later: {now}\n/v1/renumbered: {named}\n--after finds {found}, and says {said.splitlines()}")
sys.exit(NEW not in found)
