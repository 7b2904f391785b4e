"""`coverage.era` changes whenever the directory may have been restored. Only then need a client ask `/v1/renumbered` before it trusts an
answer to `after`. So an answer whose numbers are those after a restore must not name the era before it.

A gateway is cut off while a lab takes deposit 2, goes back to a backup with the directory, and gives number 2 anew. Then it reaches the
aggregators again, but not the directory. `control` lets it reach the directory too."""
import json
import shutil
import sys
import time

from checks.harness.client import call
from checks.harness.faults import cut_off, set_faults
from checks.harness.folders import copy_folder
from checks.harness.nodes import paused, url
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need, until, within
from checks.probes.kits.accepting import keep_accepting_losses

LAB, NEW = "lab-0000", peptide_number(3)

with staged("--labs", 1, "--network-faults") as mesh:
    keep_accepting_losses(mesh)
    (near, far), restored = mesh.nodes("gateway"), [*mesh.nodes("directory"), *mesh.nodes("lab")]

    def deposit(number):
        return until("a deposit is saved", lambda: (mesh.at_lab(0, "/v1/deposits?name=a.mgf", library([number]).encode())[1] or {}).get("deposit"))

    def covering(gateway, **options):
        status, answer = call(url(gateway) + "/v1/search", mesh.token(0), json.dumps({"spectra": [spectrum_of(NEW)], "deadline_ms": 3000, **options}).encode())
        return answer if status == 200 and LAB in answer["coverage"]["covered"] else None

    deposit(1)
    await_count(mesh, LAB, 1)
    with paused(*restored):
        for node in restored:
            copy_folder(node["data_dir"], mesh.folder / "backup" / node["name"])
    cut_off(mesh, [far], [*mesh.nodes("directory"), *mesh.nodes("aggregator")])
    time.sleep(1)
    need("the second deposit is saved", deposit(2) == 2)
    before = until("the lab is covered", lambda: covering(near))["coverage"]
    need("both are covered", before["covered"] == {LAB: 2})
    stop(mesh, *restored)
    for node in restored:
        shutil.rmtree(node["data_dir"])
        copy_folder(mesh.folder / "backup" / node["name"], node["data_dir"])
        start(mesh, node)
    need("number 2 is given anew", (deposit(3), deposit(4)) == (2, 3))
    now = until("the lab is covered again", lambda: covering(near))
    need("the new deposit 2 has the match, in a new era", now["results"][0]["hits"][0]["peptide"] == NEW and now["coverage"]["era"] != before["era"])
    set_faults(mesh) if "control" in sys.argv else cut_off(mesh, [far], mesh.nodes("directory"))
    time.sleep(12)
    answers = [within(5, lambda: covering(far, after=before["covered"])) for _ in range(3)]
    print(f"the era was {before['era']} and is {now['coverage']['era']}; the searches with `after` got", *answers, sep="\n")
    sys.exit(any(answer and answer["coverage"]["era"] == before["era"] and not answer["results"][0]["hits"] for answer in answers))
