"""TC4. "Any upload that has one of the deposit's scans is refused with 409" (COPY-3). Either of the two places of its hashes is enough (COPY-6).

A deposit is withdrawn, and its hashes are saved. Only one of their two folders has them, since the one beside the policy is read-only.
The node restarts while its disk is full, and gets room again. The hashes are whole all the while, so it must refuse those scans.

With `lost`, both folders were written, and `data_dir/withdrawn-hashes` is lost. With `control`, the disk has room at the start."""
import resource
import shutil
import signal
import sys
import time
from pathlib import Path

from checks.harness.curating import command, searched
from checks.harness.nodes import all_well, config_path
from checks.harness.processes import obey_permissions
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, until


def on_a_full_disk():
    obey_permissions()
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))


with staged("--labs", 1) as mesh:
    (node,) = mesh.nodes("lab")
    data, beside = Path(node["data_dir"]), config_path(node).parent / "policy.toml.withdrawn-hashes"
    stop(mesh, node)
    if "lost" not in sys.argv:
        beside.mkdir(exist_ok=True)
        beside.chmod(0o500)
    start(mesh, node)
    until("a deposit", lambda: mesh.deposit(0, library(range(1, 21)).encode()) == 201)
    need("the withdrawal", command(mesh, "withdraw", 1, "--yes"))
    until("the file is erased", lambda: not list(data.glob("log/*.deposit")))
    (copy := mesh.folder / "copy.mgf").write_text(library(range(1, 11)))
    need("its scans are refused", mesh.deposit(0, copy.read_bytes()) == 409)

    stop(mesh, node)
    if "lost" in sys.argv:
        shutil.rmtree(data / "withdrawn-hashes")
    print("hashes on the disk:", [str(it.relative_to(mesh.folder).parent) for it in mesh.folder.rglob("*withdrawn-hashes/*")])
    start(mesh, node, before=obey_permissions if "control" in sys.argv else on_a_full_disk)
    need("the node searches", searched(mesh) == [])
    resource.prlimit(node["pid"], resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    if "lost" in sys.argv:
        all_well([node])
    time.sleep(10)
    command(mesh, "deposit", copy)
    print("the withdrawn scans are found in the deposits", found := searched(mesh))
    beside.chmod(0o700)
sys.exit(bool(found))
