"""contract 7: "A lab that is known to have lost a deposit with a receipt is missing as `damaged`, until it has the deposit back or its curator accepts".

The scene of S40 with a lab of two. The second node loses the directory before the loss is recorded, but still reaches its peer, which knows of it.
A gateway without the directory must not cover the lab. With `control` the second node keeps the directory."""
import sys
import time

from checks.harness.faults import cuts, set_faults
from checks.harness.nodes import all_well, health, paused
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import until
from checks.probes.kits.old_disks import back_up, forget_tips, go_back

with staged("--labs", 1, "--lab-replicas", 2, "--network-faults") as mesh:
    replicas, lab, gateways = mesh.nodes("directory"), mesh.nodes("lab"), mesh.nodes("gateway")
    until("a receipt", lambda: mesh.deposit(0, library([1]).encode(), "a.mgf") == 201)
    await_count(mesh, "lab-0000", 1)
    with paused(*replicas, *lab):
        back_up(mesh, replicas + lab)
    set_faults(mesh, away := cuts(gateways[:1], replicas + mesh.nodes("aggregator")))
    time.sleep(1)
    until("a receipt", lambda: mesh.deposit(0, library([2]).encode(), "b.mgf") == 201)
    until("the withdrawal", lambda: mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200)
    time.sleep(2)
    set_faults(mesh, away + cuts(gateways[1:], replicas))
    stop(mesh, *replicas, *lab)
    forget_tips(mesh)
    go_back(mesh, replicas + lab)
    for node in replicas + lab:
        start(mesh, node)
    all_well(replicas + lab)
    second = "" if "control" in sys.argv else cuts(lab[1:], replicas)
    set_faults(mesh, away + second)
    until("the first node knows of the loss", lambda: "in a restore it has lost" in health(lab[0])[1])
    set_faults(mesh, cuts(gateways[:1], replicas) + second)
    time.sleep(11)
    spectra = [spectrum_of(peptide_number(number)) for number in (1, 2)]
    answer = until("an answer", lambda: (reply := mesh.search(spectra, deadline_ms=3000))[0] == 200 and reply[1])
    print(answer["coverage"], "hits of the withdrawn and of the saved deposit:", [len(result["hits"]) for result in answer["results"]])
    print("/healthz:", [health(node)[0] for node in lab])
sys.exit(bool(answer["coverage"]["covered"]))
