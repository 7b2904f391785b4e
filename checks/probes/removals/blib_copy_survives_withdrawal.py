"""A lab is killed while it reads a blib. The curator sends the file again, and later withdraws it. A whole copy stays in TMPDIR."""
import os, sys, tempfile, time
from pathlib import Path

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS
from checks.harness.verdict import until

import random, sqlite3, struct, threading

with tempfile.TemporaryDirectory() as scratch:
    labs_tmp, blib = Path(scratch, "tmp"), Path(scratch, "patients.blib")
    labs_tmp.mkdir()
    with sqlite3.connect(blib) as db:
        db.execute("CREATE TABLE RefSpectra (id INTEGER PRIMARY KEY, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks)")
        db.execute("CREATE TABLE RefSpectraPeaks (RefSpectraID, peakMZ, peakIntensity)")
        for number in range(1, 200_001):
            db.execute("INSERT INTO RefSpectra VALUES (?, 'PEPTIDEWWK', 'PEPTIDEWWK', 650.8141, 2, 4)", [number])
            db.execute("INSERT INTO RefSpectraPeaks VALUES (?, ?, ?)", [number, struct.pack("<4d", *PEAKS["mz"]), struct.pack("<4f", 10, 20, 30, random.uniform(30, 50))])
    body = blib.read_bytes()
    with staged("--labs", 1) as mesh:
        [node] = mesh.nodes("lab")
        os.environ["TMPDIR"] = str(labs_tmp)
        mesh.kill(node), time.sleep(0.5), mesh.restart(node)
        healthy = lambda: call(mesh.layout["labs"][0]["deposit_url"] + "/healthz")[0] == 200
        until("the lab is up", healthy)
        copies = lambda: [path for folder in (labs_tmp, Path(node["data_dir"])) for path in folder.rglob("*") if path.is_file() and path.suffix == ".blib"]
        sending = threading.Thread(target=mesh.deposit, args=(0, body, "patients.blib"))
        sending.start()
        while sending.is_alive() and not any(path.stat().st_size >= len(body) for path in copies()):
            time.sleep(0.005)
        time.sleep(0.1)
        mesh.kill(node), sending.join(), time.sleep(0.5), mesh.restart(node)
        until("the lab is up", healthy)
        assert mesh.deposit(0, body, "patients.blib") == 201
        assert mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200
        until("the log is erased", lambda: all(file.name.startswith("belongs-to-") for file in Path(node["data_dir"], "log").iterdir()))
        time.sleep(3)
        left = [(str(path), path.read_bytes().count(b"PEPTIDEWWK")) for path in copies()]
        print("healthy:", healthy(), "| left after the withdrawal (file, times that it names the peptide):", left)
sys.exit(bool(left))
