"""formats.md, of `lab watch`: "A run keeps the identifications that it was deposited with", until a restart. When that table is moved out of the folder, as when
a finished run is archived file by file, `lab watch` deposits the run a second time with the table that it had passed over. No file has changed, and nothing has failed."""
import sys, tempfile, time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed, start_watch
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (folder := Path(scratch, "runs")).mkdir()
    log, peptides = Path(scratch, "log"), [peptide_number(number) for number in range(3)]
    table = lambda count: "scan\tpeptide\tq-value\n" + "".join(f"{scan}\t{peptides[scan]}\t0\n" for scan in range(count))
    Path(folder, "run7.mgf").write_text("".join(mgf(peptide, SCANS=scan) for scan, peptide in enumerate(peptides)))
    Path(folder, "run7.comet.txt").write_text(table(3))
    Path(folder, "run7.tsv").write_text(table(2))
    start_watch(mesh, folder, log, "--settle", 1)
    until("the run is deposited", lambda: listed(mesh))
    time.sleep(4)
    need("control: with both tables there, it is deposited once", len(listed(mesh)) == 1)
    Path(folder, "run7.comet.txt").rename(Path(scratch, "run7.comet.txt"))
    time.sleep(6)
    print(log.read_text().replace(scratch, ""), "the lab has", deposits := [(row["name"], row["spectra"]) for row in listed(mesh)])
sys.exit(len(deposits) > 1)
