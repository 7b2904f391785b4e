"""The help of `--after`: "Search only the deposits that an earlier search did not cover". A search with `--where organism=human` leaves a mouse deposit
out. The next, with `--after` and no filter or another one, never searches that deposit, is `complete`, and does not warn. Python's `after=` does the same.
It passes if the deposit is searched, or if there is a warning or an error. With `control`, the first search leaves it out by `--exclude-labs`."""
import json
import sys
import tempfile
import warnings
from pathlib import Path

import spectramesh
from checks.harness.scene import staged
from checks.harness.spectra import mgf
from checks.harness.users import await_count
from checks.harness.verdict import need

with staged("--labs", 2) as mesh, tempfile.TemporaryDirectory() as scratch:
    (query := Path(scratch, "q.mgf")).write_text(mgf("LVNELTEFAK", TITLE="q"))
    (library := Path(scratch, "l.mgf")).write_text(mgf("LVNELTEFAK", SEQ="LVNELTEFAK"))
    need("a deposit is saved", mesh.run("deposit", library, "--organism", "mouse", "--lab", "lab-0000").returncode == 0)
    await_count(mesh, "lab-0000", 1)
    flags, options = (
        (["--exclude-labs", "lab-0000"], {"exclude_labs": "lab-0000"})
        if "control" in sys.argv
        else (["--where", "organism=human"], {"where": {"organism": "human"}})
    )
    need("the first search works", mesh.run("search", query, *flags, "-o", first := Path(scratch, "first.json")).returncode == 0)
    done = mesh.run("search", query, "--after", first, "--json")
    print(done.stderr)
    command_skips = done.returncode == 0 and not json.loads(done.stdout)["results"][0]["hits"] and "warning" not in done.stderr
    client = spectramesh.Client.from_mesh(mesh.folder)
    earlier = client.search(query, **options)
    with warnings.catch_warnings(record=True) as warned:
        warnings.simplefilter("always")
        try:
            python_skips = not client.search(query, after=earlier)[0].hits and not warned
        except (ValueError, spectramesh.MeshError):
            python_skips = False
    print(f"{command_skips=} {python_skips=}")
sys.exit(command_skips or python_skips)
