"""withdrawal.md: every running node erases a withdrawn deposit's "part of the index", logs when it is done, and "if it cannot erase, /healthz says why".
If removing an index file fails even once, the node logs `erased a withdrawn deposit`, stays healthy, and never tries again, so the
peptides and peaks stay on its disk until it restarts. Give `control` as an argument for a disk without the fault."""
import sys, time

from pathlib import Path
from checks.harness.nodes import health, until_healthy
from checks.harness.scene import log_of, staged, start, stop
from checks.harness.spectra import entry
from checks.harness.verdict import until, within

with staged("--labs", 1, "--set", "lab.scrub_every_s=2") as mesh:
    (node,) = mesh.nodes("lab")
    data = Path(node["data_dir"])
    holders = lambda: [str(file.relative_to(data)) for file in data.rglob("*") if file.is_file() and b"PEPTIDEWWK" in file.read_bytes()]
    stop(mesh, node)
    start(mesh, node)
    until_healthy(node)
    assert mesh.deposit(0, entry("PEPTIDEWWK")) == 201
    until("the index has the peptide", lambda: any(name.startswith("index") for name in holders()))

    (data / "index").chmod(0o700 if "control" in sys.argv else 0o500)  # unlink fails, as on a disk with a passing fault
    assert mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200
    time.sleep(13)
    claims, status, left = "erased a withdrawn deposit" in log_of(mesh, node), health(node), holders()
    print(f"during the fault: logged that it is erased: {claims}; /healthz: {status}; the peptide is in {left}")
    is_hidden = bool(left) and (claims or status[0] == 200)

    (data / "index").chmod(0o700)
    within(30, lambda: not holders())
    print("30 s and many scrubs after the fault, the peptide is in", left := holders())
sys.exit(bool(is_hidden or left))
