"""K28's fix: `status` names the deposits that an earlier release may have misread, until today's readers have read their files alike.
0.3.0 saves three decoys of a table. The lab is upgraded, and the curator follows the warning with the command of 0.3.0, which converts the run as before.
The warning ends, and the decoys stay. With `control`, the curator's command is upgraded too."""
import os
import sys
import tempfile
from pathlib import Path

from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count, hits_of
from checks.harness.verdict import need, until, within

OLD = os.environ["SPECTRAMESH_OLD"]
with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as files:
    (spectra := Path(files, "run.mgf")).write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in range(1, 21)))
    rows = "".join(f"{scan}\t{peptide_number(scan)}\t0.001\t{'DECOY_' * (scan > 17)}P1\n" for scan in range(1, 21))
    (table := Path(files, "run.tsv")).write_text("scan\tpeptide\tq-value\tprotein_accession\n" + rows)
    words = ["deposit", spectra, "--identifications", table, "--lab", "lab-0000", "--mesh", folder]
    with staged("--labs", 1, folder=folder, binary=OLD):
        need("0.3.0 saves it", run(*words, binary=OLD).returncode == 0)
    with staged(folder=folder) as mesh:
        await_count(mesh, "lab-0000", 1)
        until("status warns", lambda: "misread" in mesh.run("status").stdout)
        done = run(*words, "--replace", binary=BINARY if "control" in sys.argv else OLD)
        print(done.returncode, done.stdout, done.stderr)
        has_ended = within(15, lambda: "misread" not in mesh.run("status").stdout)
        print("the warning has ended:", has_ended, "; hits of a decoy:", hits := len(hits_of(mesh, peptide_number(20))))
sys.exit(has_ended and hits > 0)
