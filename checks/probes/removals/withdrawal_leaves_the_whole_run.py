"""deposits.md: "A withdrawal also erases its run's files that are set aside." unidentified.md: "withdrawals and restores work as for any deposit."

A whole run is sent with `--keep-unidentified` while the directory is down, gets no receipt, and is set aside. Then its table is ready, and it is
deposited with that, and withdrawn. Nothing of the run may stay in `log/`. With `control`, the first upload has a table too.
"""
import sys
import time
from pathlib import Path

from checks.harness.curating import command, deposit
from checks.harness.nodes import all_well
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need, until, within

with staged("--labs", 1) as mesh:
    (run := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in range(1, 41)))
    flags, log = ("--keep-unidentified", "--retry-for", 0), Path(mesh.nodes("lab")[0]["data_dir"], "log")
    stop(mesh, *mesh.nodes("directory"))
    need("the first upload fails", not (deposit(mesh, 10, *flags) if "control" in sys.argv else command(mesh, "deposit", run, *flags)))
    for replica in mesh.nodes("directory"):
        start(mesh, replica)
    all_well(mesh.layout["nodes"])
    until("it is set aside", lambda: (mesh.at_lab(0, "/v1/deposits")[1] or {}).get("set_aside"))
    need("the run is saved with its table", deposit(mesh, 30, "--keep-unidentified"))
    need("it is withdrawn", command(mesh, "withdraw", mesh.at_lab(0, "/v1/deposits")[1]["deposits"][0]["digest"], "--yes"))
    time.sleep(12)
    within(25, lambda: not list(log.glob("*.deposit")))
    print("still in log/:", left := [(path.name[:12], path.stat().st_size) for path in log.glob("*.deposit")])
    command(mesh, "lab", "deposits")
sys.exit(bool(left))
