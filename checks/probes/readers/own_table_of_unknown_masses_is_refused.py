"""formats.md: `--skip-invalid` leaves out a faulty match. A run's own table has one, and five sound ones in which `X` stands for five
different residues. It is refused as another run's. In the control `X` is the same residue each time."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of

with staged("--labs", 1) as mesh:
    def passes(residues):
        peptides = [first + peptide_number(number) for number, first in enumerate(residues)]
        rows = [(scan, "X" + it[1:], 0) for scan, it in enumerate(peptides, 1)]
        faulty = (6, "WW" + peptide_number(6), 0)
        return is_saved(mesh, run_of([*peptides, peptide_number(5)]), [("scan", "peptide", "q-value"), *rows, faulty], "--skip-invalid")

    need("control: one unknown mass is accepted", passes("VVVVV"))
    sys.exit(not passes("AWGFS"))
