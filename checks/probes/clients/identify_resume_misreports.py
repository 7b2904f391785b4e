"""`identify` is resumed after one deposit was withdrawn and another added. Its report mixes the two states: it identifies peptides from a
deposit that its own summary calls retired, and `--as-of summary.json` gives other identifications without a warning."""
import json, sys, tempfile, time
from pathlib import Path

from checks.harness.machine import real_data
from checks.harness.scene import staged

import csv, gzip

with staged("--labs", 1, "--guarded") as mesh, tempfile.TemporaryDirectory() as scratch:
    library, queries = [(real_data() / "pairs/hek293_hcd" / name) for name in ("library.mgf.gz", "queries.mgf.gz")]
    budget = lambda spectra: mesh.run("policy", "budget", spectra, "--lab", "lab-0000")
    identify = lambda out, *flags: mesh.run("identify", queries, "-o", Path(scratch, out), "--parallel", 1, *flags)
    identified = lambda out: {row["id"]: row for row in csv.DictReader(Path(scratch, out, "psms.tsv").open(), delimiter="\t") if row["confident"] == "true"}
    assert mesh.deposit(0, library.read_bytes()) == 201
    time.sleep(3)
    budget(400)
    assert identify("run", "--require-complete").returncode == 3  # identifying.md: finish it the next day
    assert mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200
    assert mesh.deposit(0, gzip.decompress(library.read_bytes()), "run.mgf&revive=1") == 201
    budget(1_000_000)
    time.sleep(11)
    resumed = identify("run", "--require-complete")
    summary = json.loads(Path(scratch, "run/summary.json").read_text())
    stale = [row for row in identified("run").values() if int(row["deposit"]) in summary["coverage"].get("retired", {}).get("lab-0000", [])]
    print("resumed: exit", resumed.returncode, summary["status"], summary["coverage"], f"| {len(identified('run'))} confident, {len(stale)} from the retired deposit")
    again = identify("again", "--as-of", Path(scratch, "run/summary.json"))
    warned = "may differ" in again.stderr
    print(f"--as-of its summary.json: exit {again.returncode}, {len(identified('again'))} confident, warned of a difference: {warned}")
    differs = identified("again").keys() != identified("run").keys()
sys.exit(bool(stale) or differs and not warned)
