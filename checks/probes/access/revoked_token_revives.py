"""A gateway that saw a token revoked, and never restarts, accepts it again once the directory is restored.
Likewise a researcher taken out of a trusted group, which the lab never learns of."""
import shutil, sys, tempfile, time

from checks.harness.folders import copy_folder
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import until

with staged("--labs", 1, "--guarded") as mesh, tempfile.TemporaryDirectory() as backup:
    query = [{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, **PEAKS}]
    assert mesh.deposit(0, entry("PEPTIDEWWK")) == 201
    assert not mesh.run("admin", "add-to-group", "core", "researcher-0002").returncode
    assert not mesh.run("policy", "trust", "--group", "core", "--lab", "lab-0000").returncode
    wide = lambda: "lab-0000" in mesh.search(query, 2, precursor_da=100)[1].get("coverage", {}).get("covered", {})
    until("the group is trusted", lambda: wide() and mesh.ask("PEPTIDEWWK")[0])
    copy_folder(mesh.nodes("directory")[0]["data_dir"], backup, dirs_exist_ok=True)
    assert not mesh.run("admin", "revoke-researcher", "researcher-0001").returncode
    assert not mesh.run("admin", "remove-from-group", "core", "researcher-0002").returncode
    until("both are in force", lambda: mesh.search(query, 1)[0] == 401 and not wide())

    for replica in mesh.nodes("directory"):
        mesh.kill(replica)
    time.sleep(1)
    for replica in mesh.nodes("directory"):
        shutil.rmtree(replica["data_dir"])
        copy_folder(backup, replica["data_dir"])
        mesh.restart(replica)
    until("the directory is back", lambda: not mesh.run("admin", "groups").returncode)
    time.sleep(12)
    status, answer = mesh.search(query, 1)
    trusted = wide()
    print("the revoked token gets", status, answer, "\nthe former member of the group is trusted:", trusted)
sys.exit(status == 200 or trusted)
