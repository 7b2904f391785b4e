"""deposits.md: a file that cannot be read "counts as lost after a minute of failures"; a node refills it from a peer, or names it, and depositing it again mends it.
That holds only if `read` fails. If `open` fails (EIO or EUCLEAN from a bad inode, EACCES after a restore by root), the file is never counted as lost:
a lone lab stays healthy with no copy, a replica that needs the file never fetches its peer's, and sending the file again gets 503 for ever.
Give `control` as an argument to corrupt the files instead."""
import shutil, sys, time

from pathlib import Path
from checks.harness.nodes import health
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import within

def spoil(node):
    (file,) = Path(node["data_dir"], "log").glob("*.deposit")
    file.write_bytes(b"rot") if "control" in sys.argv else file.chmod(0)

with staged("--labs", 1) as lone_mesh, staged("--labs", 1, "--lab-replicas", 2) as pair_mesh:
    lone, replica = lone_mesh.nodes("lab")[0], pair_mesh.nodes("lab")[0]
    for mesh, node in ((lone_mesh, lone), (pair_mesh, replica)):
        assert mesh.deposit(0, entry("PEPTIDEWWK")) == 201
        time.sleep(1)
        stop(mesh, node)
        spoil(node)
    shutil.rmtree(Path(replica["data_dir"], "index"))  # as after an upgrade, or a power cut
    start(lone_mesh, lone), start(pair_mesh, replica)

    is_named = lambda: any(row.get("restore") for row in (at_node(lone_mesh, lone, "/v1/deposits")[1] or {}).get("deposits", []))
    within(100, lambda: is_named() and health(replica)[0] == 200)
    print("the lone lab names the loss:", named := is_named(), health(lone))
    print("the replica has refilled:", refilled := health(replica)[0] == 200, health(replica))
    print("the same file again:", again := at_node(lone_mesh, lone, "/v1/deposits?name=run.mgf", entry("PEPTIDEWWK")))
sys.exit(not (named and refilled and again[0] in (200, 201)))
