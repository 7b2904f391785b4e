"""api.md: for sightings a lab of 0.4.0 is `outdated`. A node of 0.4.0 beside newer ones loses neither a date nor `policy sightings`.

The second lab stays on the release in SPECTRAMESH_LAST. One node of the first does too, and is down while its peers date a deposit.
It must take that deposit in, and hand a change of the policy on, and give both once it is upgraded."""
import json
import os
import time

from checks.harness.client import call
from checks.harness.machine import BINARY
from checks.harness.nodes import all_well, url
from checks.harness.replaced_run import command, deposit, searched
from checks.harness.scene import raise_level, staged, start, stop, upgrade_stopped
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.verdict import need, until, within

need("SPECTRAMESH_LAST names the binary of 0.4.0", LAST := os.environ.get("SPECTRAMESH_LAST"))

with staged("--labs", 2, "--lab-replicas", 3, binary=LAST) as mesh:
    (first, second, old), lagging = mesh.nodes("lab")[:3], mesh.nodes("lab")[3:]

    def sightings():
        return call(mesh.layout["gateways"][0] + "/v1/sightings", mesh.token(0), json.dumps({"spectra": [spectrum_of(peptide_number(1))]}).encode(), timeout=12)

    def answer_without(missing):
        answer = within(40, lambda: (reply := sightings())[0] == 200 and reply[1]["coverage"]["missing"] == missing and reply[1])
        assert answer, sightings()
        return answer

    def restart(node, binary):
        stop(mesh, node)
        node["argv"][0] = binary
        start(mesh, node)

    all_well(mesh.nodes("lab"), 60)
    stop(mesh, old, *lagging)
    upgrade_stopped(mesh)
    for node in [old, *lagging]:
        restart(node, LAST)
    all_well(mesh.nodes("lab"), 60)
    assert "needs level 17" in until("a refusal", lambda: (reply := sightings())[0] == 400 and reply[1])["detail"]
    raise_level(mesh)
    time.sleep(10)  # By then every node has heard of it.
    stop(mesh, old)
    for node in (first, second):  # They forget which release their peer runs.
        restart(node, BINARY)
        all_well([first, second], 60)
    need("the deposit", deposit(mesh, 20, "--url", url(first)))
    (row,) = answer_without({"lab-0001": "outdated"})["results"][0]["sightings"]
    assert row["first_deposited"] == time.strftime("%Y-%m", time.gmtime()), row

    restart(old, LAST)
    all_well([old], 60)
    stop(mesh, second)
    command(mesh, "policy", "sightings", "off", "--url", url(first))
    stop(mesh, first)
    assert searched(mesh) == [1]
    restart(second, BINARY)
    answer_without({"lab-0000": "declined", "lab-0001": "outdated"})

    restart(old, BINARY)
    all_well([old], 60)
    command(mesh, "policy", "sightings", "everyone", "--url", url(old))
    stop(mesh, second)
    assert answer_without({"lab-0001": "outdated"})["results"][0]["sightings"] == [row]
