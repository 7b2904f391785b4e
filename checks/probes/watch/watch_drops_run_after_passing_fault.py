"""searching.md lets `lab watch` give up only on "a faulty file". It takes every error of its own machine for one: here its folder for temporary
files is unusable for a few seconds, as when it is full. The sound run is "left until it changes", and is never deposited."""
import os, sys, tempfile, time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed, start_watch
from checks.harness.verdict import until, within

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (folder := Path(scratch, "runs")).mkdir()
    log, temporary = Path(scratch, "log"), Path(scratch, "tmp")

    def add_run(name, number):
        Path(folder, f"{name}.tsv").write_text(f"scan\tpeptide\tq-value\n1\t{peptide_number(number)}\t0\n")
        Path(folder, f"{name}.mgf").write_text(mgf(peptide_number(number), SCANS=1))

    temporary.mkdir()
    start_watch(mesh, folder, log, "--settle", 1, env={**os.environ, "TMPDIR": str(temporary)})
    until("watch has started", lambda: "Watching" in log.read_text())
    temporary.rmdir()
    add_run("during", 1)
    time.sleep(6)
    temporary.mkdir()  # the fault is over
    add_run("afterwards", 2)
    names = lambda: [row["name"] for row in listed(mesh)]
    until("control: a later run is deposited", lambda: "afterwards.mgf" in names())
    is_saved = within(40, lambda: "during.mgf" in names())
    print(log.read_text().replace(scratch, ""), "deposited:", names())
sys.exit(not is_saved)
