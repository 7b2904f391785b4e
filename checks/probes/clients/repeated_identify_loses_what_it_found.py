"""searching.md: `--after` skips no deposit that was not searched. After exit 3, the command says: "The same command asks again for just the batches that
lack one". `identify -o results --after results/summary.json --require-complete` finds 200 matches in a new deposit, while another lab is down. It exits
with 3, and has overwritten summary.json. The same command then takes the new counts, drops its checkpoint, and replaces the results by a `complete` run
without that deposit. With `--as-of` in its place, the lab that was down is `excluded` for good, with exit 0 and no warning. It passes if the matches are
there, or if the command refuses such a pair of flags. With `control`, the flag names a copy of summary.json."""
import csv
import shutil
import sys
from collections import Counter

from checks.harness.scene import staged, stop
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count, hits_of
from checks.harness.verdict import need, until

with staged("--labs", 2) as mesh:
    (run := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(n), TITLE=f"s{n}") for n in range(600)))
    def deposit(lab, numbers, count):
        need("a deposit is saved", mesh.deposit(lab, library(numbers).encode()) == 201)
        await_count(mesh, f"lab-000{lab}", count)
    def identify(flag):
        earlier = mesh.folder / ("copy.json" if "control" in sys.argv else f"{flag}/summary.json")
        done = mesh.run("identify", run, "-o", mesh.folder / flag, f"--{flag}", earlier, "--require-complete", "--time-limit", 1)
        found = Counter(
            (row["lab"], row["deposit"]) for row in csv.DictReader(open(mesh.folder / flag / "psms.tsv"), delimiter="\t") if row["identified"] == "true"
        )
        print(f"--{flag}: exit {done.returncode}, {dict(found)}\n{done.stderr}")
        return done.returncode, found
    deposit(0, range(200), 1), deposit(1, range(200, 400), 1)
    for flag in "after", "as-of":
        need("the first run works", mesh.run("identify", run, "-o", mesh.folder / flag).returncode == 0)
    shutil.copy(mesh.folder / "after/summary.json", mesh.folder / "copy.json")
    deposit(0, range(400, 600), 2), deposit(1, range(700, 900), 2)
    stop(mesh, node := mesh.node("lab-0001"))
    statuses = {identify(flag)[0] for flag in ("after", "as-of")}
    if statuses <= {1, 2}:
        sys.exit(0)
    need("a lab is missing", statuses == {3})
    mesh.restart(node)
    until("the lab is back", lambda: hits_of(mesh, peptide_number(200)))
    ends = [(identify("after"), ("lab-0000", "2")), (identify("as-of"), ("lab-0001", "1"))]
sys.exit(any(status == 0 and not found[wanted] for (status, found), wanted in ends))
