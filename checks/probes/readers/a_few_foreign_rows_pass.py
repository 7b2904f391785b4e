"""CLI-3: each passing match goes on its own spectrum.
A table has three rows of another run, and does not name its runs. Two are problems, which `--skip-invalid` leaves out.
The third has the precursor of this run's spectrum of its number, and is saved on it."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

UNIDENTIFIED, ISOMER = "LVNELTEFAK", "AFETLENVLK"

with staged("--labs", 1) as mesh:
    own = [peptide_number(it) for it in range(20)]
    run, table = mesh.folder / "run.mgf", mesh.folder / "psms.tsv"
    run.write_text("".join(mgf(peptide, SCANS=scan) for scan, peptide in enumerate([*own, UNIDENTIFIED], 1)))
    rows = [*enumerate(own, 1), (1, "W" * 15 + "K"), (2, "W" * 16 + "K"), (21, ISOMER)]
    table.write_text("scan\tpeptide\tcharge\tprecursor_mz\tq-value\n" + "".join(f"{scan}\t{peptide}\t2\t{spectrum_of(peptide)['precursor_mz']}\t0\n" for scan, peptide in rows))
    done = mesh.run("deposit", run, "--identifications", table, "--skip-invalid", "--lab", "lab-0000")
    print(done.stdout, done.stderr)
    if done.returncode:
        need("it is refused for its other run", "several runs" in done.stderr)
        sys.exit(0)
    await_count(mesh, "lab-0000", 1)
    found = [hit["peptide"] for hit in mesh.search([spectrum_of(UNIDENTIFIED)], deadline_ms=5000)[1]["results"][0]["hits"]]
    print(f"the spectrum of {UNIDENTIFIED} finds", found)
sys.exit(ISOMER in found)
