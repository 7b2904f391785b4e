""""Sightings list every lab that has a spectrum like yours." (docs/guide/sightings.md)

`seen` says "no covered lab has seen it", with no warning, of spectra that its options cannot match: a real ion trap's scan, whose mzML says
what it is, and a scan of five peaks that the lab holds itself. The control passes the options that fit them."""
import gzip
import re
import tempfile
from pathlib import Path

from checks.harness.machine import real_data
from checks.harness.scene import staged
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, blocks, conclude, table, written
from checks.probes.kits.unidentified_runs import curate

data = real_data()
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    out = Path(scratch)
    # Scans 18 and 38 repeat scan 4, so the lab gets all but the first five spectra.
    later = gzip.decompress((data / "queries/ltqft_small.mgf.gz").read_bytes()).decode().split("BEGIN IONS")[6:]
    sparse = written(out / "sparse.mgf", [blocks(data / "runs/sml.mgf.gz")["2016_Jan_12_QE2_45.1353.1353.2"]])
    done = curate(mesh, "deposit", written(out / "trap.mgf", ("BEGIN IONS" + each for each in later)), sparse, "--keep-unidentified", "--skip-invalid")
    need("the runs are saved", done.returncode == 0)
    await_count(mesh, "lab-0000", 2)

    def silent_miss(file, title, fitting):
        def ask(*options):
            done = mesh.run("seen", file, *options, "-o", out / "seen.tsv")
            rows = [row for row in table(out / "seen.tsv") if re.search(title, row["id"]) and row["lab"]] if done.returncode == 0 else []
            print(file.name, *options, "->", [(row["lab"], row["score"], row["spectra"]) for row in rows], done.stderr.strip())
            return rows, done.returncode or "warning" in done.stderr
        need("the lab has the spectrum", ask(*fitting)[0])
        return not any(ask(*(fitting if CONTROL else ())))

    trap, few = silent_miss(data / "queries/ltqft_small.mzML.gz", "scan=4$", ("--fragment-da", 0.5)), silent_miss(sparse, "1353", ("--min-matched-peaks", 3))
conclude(trap and "an ion trap's scan is unseen with no warning", few and "a scan with fewer peaks than must pair is unseen with no warning")
