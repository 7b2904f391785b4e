"""contract 7: "A lab that is known to have lost a deposit with a receipt is missing as `damaged`, until it has the deposit back or its curator accepts".

While one gateway is cut off, a lab saves deposit 2 and withdraws deposit 1. The lab and the directory go back to a backup. The other gateway tells, and
the lab's /healthz says that it is damaged. The first gateway then reaches the aggregators again. With `control` it reaches the directory too."""
import sys
import time

from checks.harness.faults import cut_off, set_faults
from checks.harness.nodes import health, paused
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import until
from checks.probes.kits.old_disks import back_up, go_back

with staged("--labs", 1, "--network-faults") as mesh:
    replicas, lab, gateway = mesh.nodes("directory"), mesh.nodes("lab"), mesh.nodes("gateway")[:1]
    until("a receipt", lambda: mesh.deposit(0, library([1]).encode(), "a.mgf") == 201)
    await_count(mesh, "lab-0000", 1)
    with paused(*replicas, *lab):
        back_up(mesh, replicas + lab)
    cut_off(mesh, gateway, replicas + mesh.nodes("aggregator"))
    time.sleep(1)
    until("a receipt", lambda: mesh.deposit(0, library([2]).encode(), "b.mgf") == 201)
    until("the withdrawal", lambda: mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200)
    time.sleep(2)
    stop(mesh, *replicas, *lab)
    go_back(mesh, replicas + lab)
    for node in replicas + lab:
        start(mesh, node)
    print("the lab's /healthz:", until("the lab knows of its loss", lambda: "in a restore it has lost" in (said := health(lab[0])[1]) and said))
    set_faults(mesh) if "control" in sys.argv else cut_off(mesh, gateway, replicas)
    time.sleep(11)
    spectra = [spectrum_of(peptide_number(number)) for number in (1, 2)]
    answer = until("an answer", lambda: (reply := mesh.search(spectra, deadline_ms=3000))[0] == 200 and reply[1])
    print(answer["status"], answer["coverage"], "hits of the withdrawn and of the saved deposit:", [len(result["hits"]) for result in answer["results"]])
sys.exit(bool(answer["coverage"]["covered"]))
