"""promises.md: a query includes a saved deposit whenever its lab is reported as covered.

While the gateways are down, a lab of one node corrects a context and saves a second deposit. The lab and the directory then go back to a backup.
No answer may cover the lab without that deposit, or by the old context. With `control` the lab keeps its disk."""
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
    until("a receipt", lambda: mesh.deposit(0, library([1]).encode(), "a.mgf&tissue=urine") == 201)
    await_count(mesh, "lab-0000", 1)
    with paused(*replicas, *lab):
        back_up(mesh, replicas + lab)
    stop(mesh, *gateways)
    until("the correction", lambda: mesh.run("lab", "context", 1, "--tissue", "serum", "--lab", "lab-0000").returncode == 0)
    until("a receipt", lambda: mesh.deposit(0, library([2]).encode(), "b.mgf&tissue=serum") == 201)
    stop(mesh, *replicas, *lab)
    go_back(mesh, replicas + ([] if "control" in sys.argv else lab))
    for node in replicas + lab + gateways:
        start(mesh, node)
    all_well(replicas + gateways)
    time.sleep(11)
    spectra = [spectrum_of(peptide_number(number)) for number in (1, 2)]
    answer = until("an answer", lambda: (reply := mesh.search(spectra, where={"tissue": ["serum"]}, deadline_ms=3000))[0] == 200 and reply[1])
    print(answer["status"], answer["coverage"], "and the two deposits are found:", found := [bool(result["hits"]) for result in answer["results"]])
sys.exit(bool(answer["coverage"]["covered"]) and not all(found))
