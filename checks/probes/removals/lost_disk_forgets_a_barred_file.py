"""withdrawal.md: "If the lab has forgotten the deposit, it then refuses that file again." removals.md: a withdrawal is recorded in "the directory, and the
ledger of each of the lab's nodes".

The directory and a lab go back to a backup, and the curator withdraws a forgotten deposit by its digest, as the guide says. Later the lab alone loses its
disk, and the curator repeats all deposits, as the guide says too. The withdrawn file must get 409. With the argument `control` the deposit is older than
the backup, and so is not forgotten."""
import shutil
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.nodes import paused, until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number
from checks.harness.users import hits_of, listed
from checks.harness.verdict import need, until
from checks.probes.kits.old_disks import forget_tips


def deposit(mesh, number):
    return until("an answer", lambda: (reply := mesh.at_lab(0, "/v1/deposits?name=run.mgf", library([number]).encode()))[0] not in (0, 503) and reply)


with staged("--labs", 1) as mesh:
    lab, nodes = mesh.nodes("lab")[0], mesh.nodes("lab") + mesh.nodes("directory")
    deposit(mesh, 1)
    if "control" in sys.argv:
        deposit(mesh, 2)
    time.sleep(1)
    with paused(*nodes):
        time.sleep(0.2)
        for node in nodes:
            copy_folder(node["data_dir"], mesh.folder / "backup" / node["name"])
    digest = deposit(mesh, 2)[1]["digest"]
    stop(mesh, *nodes)
    forget_tips(mesh)
    for node in nodes:
        shutil.rmtree(node["data_dir"])
        copy_folder(mesh.folder / "backup" / node["name"], node["data_dir"])
        start(mesh, node)
    until_healthy(*nodes)
    done = until("the withdrawal", lambda: (done := mesh.run("withdraw", digest, "--yes", "--lab", "lab-0000")).returncode == 0 and done)
    print("`withdraw` says:", done.stderr.splitlines()[-1])
    need("the file is refused", deposit(mesh, 2)[0] == 409)
    time.sleep(11)
    # The gateways have seen the forgotten deposit, so the lab is damaged until then.
    until("its loss is accepted", lambda: mesh.at_lab(0, "/v1/losses", method="DELETE")[0] == 200)

    stop(mesh, lab)
    shutil.rmtree(lab["data_dir"])
    start(mesh, lab)
    until("the lab lists its deposits", lambda: listed(mesh))
    need("the other deposit is restored", deposit(mesh, 1)[1].get("deposit") == 1)
    status, reply = deposit(mesh, 2)
    until("the lab is covered", lambda: hits_of(mesh, peptide_number(1)))
    print(f"after the lost disk, the withdrawn file gets {status}, and has {len(hits_of(mesh, peptide_number(2)))} hits")
sys.exit(status != 409)
