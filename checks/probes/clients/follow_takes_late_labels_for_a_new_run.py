""""A second lab is news, and so is a second run at the first." (docs/guide/sightings.md)

The lab has one run with the spectrum. It labels other scans of that run, and `follow --sightings` must not print that as it prints a second run.
In the control the lab labels a run that lacks the spectrum."""
import json
import tempfile
import time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude
from checks.probes.kits.unidentified_runs import curate, write_run, write_table

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    out = Path(scratch)
    runs, unknown = [write_run(out / "run7.mgf", range(1, 41)), write_run(out / "run8.mgf", range(101, 141))], write_run(out / "unknown.mgf", [31])

    def news():
        done = mesh.run("follow", unknown, "--sightings", "--once", "--json")
        need("follow runs", done.returncode == 0)
        print(done.stdout, done.stderr)
        return [json.loads(line) for line in done.stdout.splitlines()], done.stdout + done.stderr

    need("the runs are saved", curate(mesh, "deposit", *runs, "--keep-unidentified").returncode == 0)
    await_count(mesh, "lab-0000", 2)
    need("the first round has the sighting", len(news()[0]) == 1)
    labels = write_table(out / "labels.tsv", range(101, 121) if CONTROL else range(1, 21))
    need("a run is labelled", curate(mesh, "deposit", runs[CONTROL], "--identifications", labels, "--keep-unidentified", "--replace").returncode == 0)
    time.sleep(10)
    rows, said = news()
conclude(rows and not any(word in said for word in ("replac", "retired", "withdr")) and "the same scan is announced again, just as a second run would be")
