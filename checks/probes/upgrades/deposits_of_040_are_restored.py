"""UPGRADE-4: a lost deposit of 0.4.0 is restored from its files, although today's readers make other entries of them.

0.4.0 deposits real libraries with measured precursors, one of them with a flag that converts it, and a real run with its table. The lab loses its disk
at the upgrade. The same commands must bring each back under its number, `status` must go on naming them, and `--replace` must then end that."""
import json
import os
import shutil
import sys

from checks.harness.launcher import run
from checks.harness.machine import real_data
from checks.harness.scene import staged, upgrade_stopped
from checks.harness.users import listed
from checks.harness.verdict import need, until

need("SPECTRAMESH_OLD names the binary of 0.4.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
DATA = real_data()
FILES = [
    [DATA / "libraries/proteometools_hcd20.msp"],
    [DATA / "libraries/spectrast_fetal_brain.mzSpecLib.txt"],
    [DATA / "libraries/metamorpheus.msp", "--fixed-modification", "Carbamidomethyl@C", "--skip-invalid"],
    [DATA / "queries/yeast_hcd.mzML", "--identifications", DATA / "identifications/yeast_hcd.comet.txt", "--prefiltered", "--skip-ion-check"],
]

with staged("--labs", 1, binary=OLD) as mesh:
    def deposit(*words, **which):
        done = run("deposit", *words, "--json", "--lab", "lab-0000", "--mesh", mesh.folder, **which)
        print(done.stderr, end="")
        return json.loads(done.stdout.splitlines()[-1]) if done.returncode == 0 else {}

    def named(receipts):
        return [(it.get("deposit"), it.get("digest"), it.get("spectra")) for it in receipts]

    need("0.4.0 saves them all", all(first := [deposit(*words, binary=OLD) for words in FILES]))
    [lab] = mesh.nodes("lab")
    upgrade_stopped(mesh, lambda: shutil.rmtree(lab["data_dir"]))
    until("the lab misses them", lambda: sum("restore" in row for row in listed(mesh)) == len(FILES))
    again = [deposit(*words) for words in FILES]
    if named(again) != named(first) or not all("add --replace" in str(it["warnings"]) for it in again):
        sys.exit(f"not restored with a warning: {again}")
    until("status names them", lambda: "(1, 2, 3, 4)" in mesh.run("status").stdout)
    until("the level is raised", lambda: mesh.run("admin", "raise-level").returncode == 0)
    replaced = [deposit(*words, "--replace") for words in FILES]
    print(found := [(it.get("replaced"), it.get("corrected_precursors"), it.get("left_out")) for it in replaced])
    until("the warning ends", lambda: "misread" not in mesh.run("status").stdout)
sys.exit(found != [(1, 16, 0), (2, 0, 3), (3, 2, 0), (4, 0, 1)])
