"""`coverage.era` changes whenever the directory may have been restored. Only then need a client ask `/v1/renumbered` before it trusts an
answer to `after`. So an answer whose numbers are those after a restore must not name the era before it.

The gateways are paused for a few seconds, while the directory and a lab go back to a backup and the lab gives number 2 anew.
Only one gateway, which is then killed, had seen the first deposit 2, so the others have no doubt of the lab.
Searches with `after` are waiting when they wake. `control` sends those 3 s later."""
import json
import shutil
import sys
import tempfile
import time
from pathlib import Path

from checks.harness.client import bearer, call, connection_to
from checks.harness.folders import copy_folder
from checks.harness.nodes import paused
from checks.harness.scene import crash, staged, start
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, unstaged, within
from checks.probes.kits.accepting import keep_accepting_losses

IS_CONTROL, TRIES, LAB, NEW = "control" in sys.argv, 6, "lab-0000", peptide_number(3)


def play(scratch):
    """Whether the bug shows, or None if the restore took so long that the gateways' views expired."""
    (profile := scratch / "wan.toml").write_text("within_region_ms = [30, 30]\n")
    with staged("--labs", 1, "--wan", profile, "--gateways-per-region", 6, "--regionals-per-region", 4) as mesh:
        keep_accepting_losses(mesh)
        restored, lines = [*mesh.nodes("directory"), *mesh.nodes("lab")], [connection_to(url, 30) for url in mesh.layout["gateways"]]

        def deposit(number):
            body = library([number]).encode()
            return within(30, lambda: (mesh.at_lab(0, "/v1/deposits?name=a.mgf", body)[1] or {}).get("deposit"), pause=0.05)

        def send(**options):
            for line in lines:
                line.request("POST", "/v1/search", json.dumps({"spectra": [spectrum_of(NEW)], "deadline_ms": 20000, **options}), bearer(mesh.token(0)))

        def answers():
            replies = [line.getresponse() for line in lines]
            return [answer for reply in replies if (answer := json.load(reply)) and reply.status == 200 and LAB in answer["coverage"]["covered"]]

        need("the first deposit is saved", deposit(1) == 1)
        with paused(*restored):
            for node in restored:
                copy_folder(node["data_dir"], scratch / node["name"])
        time.sleep(4)
        *others, witness = mesh.nodes("gateway")
        own_line = lines.pop()
        send(), answers()
        time.sleep(0.2)  # Between two reads of the directory.

        def at_the_witness():
            own_line.request("POST", "/v1/search", json.dumps({"spectra": [spectrum_of(NEW)]}), bearer(mesh.token(0)))
            return (coverage := json.load(own_line.getresponse()).get("coverage", {})).get("covered") == {LAB: 2} and coverage

        with paused(*others):
            began = time.monotonic()
            need("the second deposit is saved", deposit(2) == 2)
            need("both are covered", before := within(10, at_the_witness, pause=0.05))
            for node in [witness, *restored]:
                crash(mesh, node)
            for node in restored:
                shutil.rmtree(node["data_dir"])
                copy_folder(scratch / node["name"], node["data_dir"])
                start(mesh, node)
            need("number 2 is given anew", (deposit(3), deposit(4)) == (2, 3))
            if not IS_CONTROL:
                send(after=before["covered"])
            pause = time.monotonic() - began
        if IS_CONTROL:
            time.sleep(3)
            send(after=before["covered"])
        wrong = [answer for answer in answers() if answer["coverage"]["era"] == before["era"] and not answer["results"][0]["hits"]]
        time.sleep(3)
        now = mesh.search([spectrum_of(NEW)], deadline_ms=5000)[1]
        need("the new deposit 2 has the match, in a new era", now["results"][0]["hits"][0]["peptide"] == NEW and now["coverage"]["era"] != before["era"])
        question = json.dumps({"eras": [before["era"], now["coverage"]["era"]], "counts": before["covered"]}).encode()
        print(f"paused for {pause:.1f} s; the era was {before['era']} and is {now['coverage']['era']};",
              "/v1/renumbered says", call(mesh.layout["gateways"][0] + "/v1/renumbered", mesh.token(0), question)[1])
        print(f"{len(wrong)} of {len(lines)} searches with `after` covered the lab in the old era, without the match", *wrong[:1])
        return bool(wrong) if wrong or pause < 7 or IS_CONTROL else None


outcomes = []
# If an aggregator notices the restore, new numbers wait 5 s, and that try has no verdict. So further tries follow until one has.
while len(outcomes) < (1 if IS_CONTROL else TRIES if False in outcomes else 3 * TRIES) and True not in outcomes:
    with tempfile.TemporaryDirectory() as folder:
        outcomes.append(play(Path(folder)))
if set(outcomes) == {None}:
    unstaged("no restore was done within 7 s")
sys.exit(True in outcomes)
