"""FILE-2, K24: a joined file of another format is never passed over.

An MSP file with annotated peaks has no last line break, and an mzML on one line is joined to it. The deposit has no problem and no warning. `inspect`
shows the same for an mzSpecLib and a table of fragments. With `control`, the line break is there."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peak_lines, peptide_number, spectrum_of
from checks.harness.verdict import need

CONTROL = "control" in sys.argv

it = spectrum_of(peptide := peptide_number(1))
MSP = f"Name: {peptide}/2\nPrecursorMZ: {it['precursor_mz']}\nNum peaks: 20\n" + peak_lines(it).replace("\n", '\t"b2/0.0"\n')
XML = '<?xml version="1.0"?><mzML xmlns="http://psi.hupo.org/ms/mzml"><run><spectrumList><spectrum id="scan=1"></spectrum></spectrumList></run></mzML>\n'
with staged("--labs", 1) as mesh:
    status, receipt = mesh.at_lab(0, "/v1/deposits?name=a.msp", ((MSP if CONTROL else MSP[:-1]) + XML).encode())
    print(status, receipt)
    need("the lab answers", status in (201, 400))
sys.exit(status == 201 and not receipt.get("warnings"))
