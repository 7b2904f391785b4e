"""promises.md: "A query that starts 10 s after a deposit is acknowledged includes it, whenever its lab is reported as covered", and "a number never changes
its content".

While the gateways are down, a lab of one node saves deposit 2 and withdraws deposit 1. The directory and the lab's whole machine then go back to a backup.
No answer may cover the lab without the deposit, or with the withdrawn one. With `control` only the lab's `data_dir` goes back, and its tip stays.
"""
import sys
import time

from checks.harness.nodes import all_well, paused
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import until
from checks.probes.kits.old_disks import back_up, go_back

with staged("--labs", 1) as mesh:
    replicas, lab, gateways = mesh.nodes("directory"), mesh.nodes("lab"), mesh.nodes("gateway")
    until("a receipt", lambda: mesh.deposit(0, library([1]).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    with paused(*replicas, *lab):
        back_up(mesh, replicas + lab)
        tips = {tip: tip.read_bytes() for tip in mesh.folder.rglob("policy.toml.tip")}
    stop(mesh, *gateways)
    until("a receipt", lambda: mesh.deposit(0, library([2]).encode()) == 201)
    until("the withdrawal", lambda: mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200)
    stop(mesh, *replicas, *lab)
    go_back(mesh, replicas + lab)
    for tip, old in ({} if "control" in sys.argv else tips).items():
        tip.write_bytes(old)
    for node in replicas + lab + gateways:
        start(mesh, node)
    all_well(replicas + gateways)
    time.sleep(11)
    spectra = [spectrum_of(peptide_number(number)) for number in (1, 2)]
    answer = until("an answer", lambda: (reply := mesh.search(spectra, deadline_ms=3000))[0] == 200 and reply[1])
    print(answer["status"], answer["coverage"], "and deposits 1 and 2 are found:", found := [bool(result["hits"]) for result in answer["results"]])
    print("the next file gets", mesh.at_lab(0, "/v1/deposits?name=next.mgf", library([3]).encode()))
sys.exit(bool(answer["coverage"]["covered"]) and found != [False, True])
