"""CLI-3: `lab watch` names every file that it leaves; a file that changes after it was deposited is held for approval.
Once a run has been deposited with a table, and the table is gone, any new file under that run's name is neither deposited nor named, even an MGF that has its own peptides."""
import sys, tempfile, time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import answering, hits_of, listed, start_watch
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (folder := Path(scratch, "runs")).mkdir()
    log = Path(scratch, "log")
    (folder / "qc.mgf").write_text(mgf(peptide_number(0), SCANS=1))
    (folder / "qc.tsv").write_text(f"scan\tpeptide\tq-value\n1\t{peptide_number(0)}\t0\n")
    (folder / "control.mgf").write_text(library([1]))
    start_watch(mesh, folder, log, "--settle", 1)
    until("both are deposited", lambda: len(listed(mesh)) == 2)
    for file in ["qc.mgf", "qc.tsv", "control.mgf"]:
        (folder / file).unlink()
    time.sleep(3)
    before = len(log.read_text())
    (folder / "qc.mgf").write_text(library([2]))
    (folder / "control.mgf").write_text(library([3]))
    answering(10, lambda: False, folder / "control.mgf")
    print("since the new files came:", said := log.read_text()[before:].replace(scratch, ""))
    need("control: the new file of a name that had no table is deposited", hits_of(mesh, peptide_number(3)))
    sys.exit("qc.mgf" not in said)
