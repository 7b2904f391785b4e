"""CLIENT-8: "`--after` skips nothing." L4 remains if the earlier file is a gateway's own answer, which has an era but not its `where`.
The later search misses a perfect hit, says `Complete`, and does not warn. With `control`, `search -o` writes the earlier file."""
import json
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    (file := mesh.folder / "a.mgf").write_text(library([1]))
    need("it is saved", mesh.run("deposit", file, "--organism", "mouse", "--lab", "lab-0000").returncode == 0)
    await_count(mesh, "lab-0000", 1)
    first = mesh.folder / "first.json"
    if "control" in sys.argv:
        need("the first search", mesh.run("search", file, "--where", "organism=human", "-o", first).returncode == 0)
    else:
        status, answer = mesh.search([spectrum_of(peptide_number(1))], where={"organism": ["human"]}, deadline_ms=5000)
        need("the first search", status == 200 and answer["status"] == "complete")
        first.write_text(json.dumps(answer))
    done = mesh.run("search", file, "--after", first, "--json")
    print(done.returncode, done.stderr)
sys.exit(done.returncode == 0 and not json.loads(done.stdout)["results"][0]["hits"] and "warning" not in done.stderr)
