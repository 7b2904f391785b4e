"""formats.md: in a merged MGF, "spectra of one scan number are told apart ... by place, charge and precursor", and `--skip-invalid` leaves faulty entries out.
A merged MGF lacks ten of the spectra that its own table names. The other matches must be deposited."""
import random, sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.verdict import need

pick = random.Random(1)
runs = [["".join(pick.choices("GASPVTLNDQEMHFYW", k=pick.randint(7, 20))) + "K" for _ in range(200)] for _ in range(2)]
rows, status = [(scan, peptide) for run in runs for scan, peptide in enumerate(run, 1)], {}
with staged("--labs", 2) as mesh, tempfile.TemporaryDirectory() as scratch:
    run, table = Path(scratch, "merged.mgf"), Path(scratch, "psms.tsv")
    table.write_text("scan\tpeptide\tprecursor_mz\tq-value\n" + "".join(f"{scan}\t{it}\t{spectrum_of(it)['precursor_mz']}\t0\n" for scan, it in rows))
    for lab, (name, kept) in enumerate(dict(control=rows, excerpt=rows[:-10]).items()):
        run.write_text("".join(mgf(it, SCANS=scan) for scan, it in kept))
        done = mesh.run("deposit", run, "--identifications", table, "--skip-invalid", "--lab", f"lab-{lab:04}")
        status[name] = done.returncode
        print(name, done.returncode, done.stderr[:300])
need("control: the whole file is deposited", status["control"] == 0)
sys.exit(status["excerpt"] != 0)
