"""searching.md: `--as-of` takes the options that are saved in the file "unless you give others. It warns that the hits may differ if you do".
Another `--where` changes the hits, and the run is `complete` with no warning. With `control`, the other option is `-k`, which does warn."""
import json
import sys
import tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf
from checks.harness.users import await_count
from checks.harness.verdict import need

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    (query := Path(scratch, "run.mgf")).write_text(mgf("LVNELTEFAK", TITLE="one"))
    for peptide, organism in ("LVNELTEFAK", "human"), ("LVNELTFEAK", "human"), ("VLNELTEFAK", "mouse"):
        need("a deposit is saved", mesh.at_lab(0, f"/v1/deposits?name=a.mgf&organism={organism}", mgf(peptide, SEQ=peptide).encode())[0] == 201)
    await_count(mesh, "lab-0000", 3)
    need(
        "the first search is complete",
        mesh.run("search", query, "--where", "organism=human", "-o", first := Path(scratch, "first.json"), "--require-complete").returncode == 0,
    )
    done = mesh.run("search", query, "--as-of", first, "--json", *(["-k", 1] if "control" in sys.argv else ["--where", "organism=mouse"]))
    print(done.stderr)
    differs = done.returncode == 0 and json.loads(done.stdout)["results"] != json.loads(first.read_text())["results"]
    print("the hits differ:", differs)
sys.exit(differs and "warning" not in done.stderr)
