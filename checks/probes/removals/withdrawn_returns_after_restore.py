"""A two-node lab withdraws a deposit while its second node is stopped (200). The directory is restored from a backup while the
first node is down and the second is up. No lab disk goes back. The withdrawn deposit must not be searched again."""
import shutil, sys, tempfile, time

from checks.harness.folders import copy_folder
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import until

with staged("--labs", 1, "--lab-replicas", 2) as mesh, tempfile.TemporaryDirectory() as backup:
    first, second = mesh.nodes("lab")
    assert mesh.deposit(0, entry("PEPTIDEWWK")) == 201
    until("the deposit is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
    copy_folder(mesh.nodes("directory")[0]["data_dir"], backup, dirs_exist_ok=True)

    mesh.kill(second)
    time.sleep(0.5)
    status, _ = mesh.at_lab(0, "/v1/deposits/1", method="DELETE")
    print("DELETE /v1/deposits/1 with the second node stopped:", status)
    if status not in (200, 204):
        sys.exit(0)  # Nothing was promised.
    time.sleep(11)
    print("11 s later:", mesh.ask("PEPTIDEWWK"))

    for node in [first, *mesh.nodes("directory")]:
        mesh.kill(node)
    time.sleep(1)
    for replica in mesh.nodes("directory"):
        shutil.rmtree(replica["data_dir"])
        copy_folder(backup, replica["data_dir"])
        mesh.restart(replica)
    mesh.restart(second)

    time.sleep(15)  # A search in the instant before a gateway takes up the restored state can mend it by luck.

    leaks = []
    for _ in range(30):
        time.sleep(1)
        status, answer = mesh.search([{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, **PEAKS}])
        leaks += [answer] if status == 200 and answer["results"][0]["hits"] else []
    print(f"{len(leaks)} of 30 answers 15 to 45 s after the restore hold the withdrawn spectrum", *leaks[-1:])
sys.exit(bool(leaks))
