"""CLIENT-8: `--after` skips nothing.

`search --where organism=human -o hits.tsv --json` prints a summary, which is that run's only JSON. Given it, `--after` with no filter never searches a mouse
deposit, is `complete`, and does not warn. With `control`, `--after` gets the file of `-o first.json`."""
import json
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf
from checks.harness.users import await_count
from checks.harness.verdict import need

CONTROL = "control" in sys.argv

with staged("--labs", 1) as mesh:
    (file := mesh.folder / "run.mgf").write_text(mgf("LVNELTEFAK", SEQ="LVNELTEFAK"))
    need("it is saved", mesh.run("deposit", file, "--organism", "mouse", "--lab", "lab-0000").returncode == 0)
    await_count(mesh, "lab-0000", 1)
    first = mesh.folder / "first.json"
    done = mesh.run("search", file, "--where", "organism=human", "--require-complete", "--json", "-o", first if CONTROL else mesh.folder / "hits.tsv")
    need("the first search works", done.returncode == 0)
    if not CONTROL:
        first.write_text(done.stdout)
    done = mesh.run("search", file, "--after", first, "--json")
    print(done.stderr)
sys.exit(done.returncode == 0 and not json.loads(done.stdout)["results"][0]["hits"] and "warning" not in done.stderr)
