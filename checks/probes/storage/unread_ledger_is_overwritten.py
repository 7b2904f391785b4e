"""withdrawal.md: "A withdrawal outlasts a restore of the directory, so long as one of the lab's disks remembers it."
A node that fails to read its whole and undamaged `ledger` at one start (EIO, EMFILE, EACCES) silently takes it for empty and writes over it.
If the directory was restored meanwhile, the only record is destroyed and the withdrawn deposit is searched again. Give `control` as an argument for no read error."""
import shutil, sys, time

from contextlib import suppress
from pathlib import Path
from checks.harness.folders import copy_folder
from checks.harness.nodes import health, until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.verdict import until, within

with staged("--labs", 1) as mesh:
    (node,), replicas = mesh.nodes("lab"), mesh.nodes("directory")
    assert mesh.deposit(0, entry("PEPTIDEWWK")) == 201
    until("the deposit is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
    for replica in replicas:
        copy_folder(replica["data_dir"], mesh.folder / "backups" / replica["name"])
    assert mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200
    stop(mesh, node, *replicas)
    for replica in replicas:
        shutil.rmtree(replica["data_dir"])
        copy_folder(mesh.folder / "backups" / replica["name"], replica["data_dir"])
        start(mesh, replica)

    ledger = Path(node["data_dir"], "ledger")
    assert "withdrawn" in ledger.read_text()
    ledger.chmod(0o644 if "control" in sys.argv else 0)
    start(mesh, node)
    within(20, lambda: health(node)[0] == 200)  # To refuse to start would be right.
    time.sleep(1)
    stop(mesh, node)
    ledger.chmod(0o644)
    print("the ledger still has the withdrawal:", "withdrawn" in ledger.read_text())
    start(mesh, node)
    until_healthy(node)
    time.sleep(11)
    print("with the error gone:", found := mesh.ask("PEPTIDEWWK"))
sys.exit(bool(found[0]))
