"""formats.md: `--skip-invalid` leaves out a match whose spectrum is absent. A file merges two runs that share few scan numbers, and lacks three
spectra of its own table. The table is refused as mixing in another run. In the control the runs share most of their scan numbers."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved

with staged("--labs", 1) as mesh:
    def passes(start):
        first = [(scan, peptide_number(1000 * start + scan)) for scan in range(1, 21)]
        second = [(scan, "WWWW" + peptide_number(1000 * start + 100 + scan)) for scan in range(start, start + 20)]
        run = "".join(mgf(it, SCANS=scan) for scan, it in first[:-3] + second)
        rows = [(scan, it, spectrum_of(it)["precursor_mz"], 0) for scan, it in first + second]
        return is_saved(mesh, run, [("scan", "peptide", "precursor_mz", "q-value"), *rows], "--skip-invalid")

    need("control: with most scans in common it is accepted", passes(2))
    sys.exit(not passes(12))
