"""deposits.md: depositing a lost file again restores it under its number.

The release in SPECTRAMESH_OLD deposits a run with its identifications. The mesh is upgraded, and the lab later loses its disk. The same command must bring
deposit 1 back. With `control` this release makes the deposit."""
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import hits_of, listed
from checks.harness.verdict import need, until, within

need("SPECTRAMESH_OLD names the binary of 0.2.0", OLD := BINARY if "control" in sys.argv else os.environ.get("SPECTRAMESH_OLD"))
with tempfile.TemporaryDirectory() as scratch:
    (folder := Path(scratch, "mesh")).mkdir()
    rows = [(scan, peptide_number(scan)) for scan in range(1, 21)]
    (file := Path(scratch, "run.mgf")).write_text("".join(mgf(it, SCANS=scan, PEPMASS=spectrum_of(it)["precursor_mz"] + 0.002) for scan, it in rows))
    (table := Path(scratch, "run.tsv")).write_text("scan\tpeptide\n" + "".join(f"{scan}\t{it}\n" for scan, it in rows))
    deposit = ["deposit", file, "--identifications", table, "--prefiltered", "--lab", "lab-0000", "--mesh", folder]
    with staged("--labs", 1, folder=folder, binary=OLD):
        need("the run is deposited", run(*deposit, binary=OLD).returncode == 0)
    with staged(folder=folder) as mesh:
        until("it is searched", lambda: hits_of(mesh, peptide_number(1)))
        time.sleep(3)
        stop(mesh, lab := mesh.node("lab-0000"))
        shutil.rmtree(lab["data_dir"])
        start(mesh, lab)
        until("the lab asks for its file", lambda: any("restore" in row for row in listed(mesh)))
        done = run(*deposit)
        found = [hit["deposit"] for hit in within(11, lambda: hits_of(mesh, peptide_number(1)))]
        print(f"it exits with {done.returncode}, and the run is found in deposits {found}: {done.stderr}")
sys.exit(found != [1])
