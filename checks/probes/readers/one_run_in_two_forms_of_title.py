"""CLI-3; formats.md: "A match finds its spectrum by exact title or id, else by scan number".
A table joins two searches of one run, which write its name in two forms. All rows are the run's own, and must be deposited."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need
from checks.probes.kits.watch_story import mzml

DOTTED, RAW, USI = "run.{0}.{0}.2", "run.raw controllerType=0 controllerNumber=1 scan={0}", "mzspec:PXD000001:run:scan:{0}"
SCENES, status = dict(control=(DOTTED, "mgf"), raw=(RAW, "mgf"), usi=(USI, "mgf"), usi_and_mzml=(USI, "mzML")), {}
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    for number, (name, (form, ending)) in enumerate(SCENES.items()):
        peptides, run, table = [peptide_number(20 * number + it) for it in range(20)], Path(scratch, f"run.{ending}"), Path(scratch, "psms.tsv")
        run.write_text(mzml(peptides) if ending == "mzML" else "".join(mgf(it, TITLE=DOTTED.format(scan), SCANS=scan) for scan, it in enumerate(peptides, 1)))
        table.write_text("title\tpeptide\tq-value\n" + "".join(f"{(DOTTED, form)[scan % 2].format(scan)}\t{it}\t0\n" for scan, it in enumerate(peptides, 1)))
        done = mesh.run("deposit", run, "--identifications", table, "--lab", "lab-0000")
        status[name] = done.returncode
        print(name, done.returncode, done.stderr[:200])
need("control: one form is deposited", status["control"] == 0)
sys.exit(any(status.values()))
