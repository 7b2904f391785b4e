""""Never lose data that was confirmed as saved."

A lab has lost its disk and is down, so its deposit is retired. The directory is restored while the gateways are paused. The lab returns, its curator finds
the file, and gets a receipt. Then the gateways wake. A file that got that receipt must stay searched. A refusal is fine. With `control` the gateways are
not paused."""
import shutil
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, paused
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number
from checks.harness.users import await_complete, hits_of, listed
from checks.harness.verdict import need, unstaged, until, within

sys.excepthook = lambda *error: unstaged(repr(error[1]))
with staged("--labs", 1) as mesh:
    replicas, (lab,), file = mesh.nodes("directory"), mesh.nodes("lab"), library([1]).encode()
    until("a receipt", lambda: mesh.deposit(0, file) == 201)
    time.sleep(2)
    copy_folder(replicas[0]["data_dir"], mesh.folder / "backup")
    stop(mesh, lab), shutil.rmtree(lab["data_dir"])
    need("it is retired", mesh.run("admin", "retire", "lab-0000", 1, "--yes").returncode in (0, 3))
    time.sleep(4)
    with paused(*[] if "control" in sys.argv else mesh.nodes("gateway")):
        stop(mesh, *replicas)
        for replica in replicas:
            shutil.rmtree(replica["data_dir"]), copy_folder(mesh.folder / "backup", replica["data_dir"]), start(mesh, replica)
        all_well(replicas)
        start(mesh, lab)
        status = within(20, lambda: (it := mesh.deposit(0, file)) in (201, 409) and it)
    time.sleep(12)
    await_complete(mesh)
    is_found = bool(within(5, lambda: hits_of(mesh, peptide_number(1))))
    print(
        f"the file got {status or 503}. 12 s later it is found: {is_found}. Retired: {listed(mesh)[0]['retired']}. Sent again, it gets {mesh.deposit(0, file)}"
    )
sys.exit(status == 201 and not is_found)
