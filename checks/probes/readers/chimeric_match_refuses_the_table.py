"""formats.md: "Of several matches for one spectrum the lowest q-value wins". A table with probabilities gives a chimeric spectrum
a second, worse match, 4 m/z from its precursor. The deposit is refused. In the control that match lies 2 m/z away."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of

with staged("--labs", 1) as mesh:
    def passes(offset):
        own, second, other = (peptide_number(10 * offset + it) for it in range(3))
        mz = lambda it: spectrum_of(it)["precursor_mz"]
        return is_saved(mesh, run_of([own, other]), [("scan", "peptide", "charge", "precursor_mz", "PeptideProphet probability"),
                                                     (1, own, 2, mz(own), 1), (1, second, 2, mz(own) + offset, 0.999), (2, other, 2, mz(other), 0.999)])

    need("control: a second match nearby only loses", passes(2))
    sys.exit(not passes(4))
