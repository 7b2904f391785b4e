"""formats.md: an entry is left out if its own q-value is above 0.01, and a decimal comma is an error outside tables.

An MGF and an MSP each have an entry whose q-value is `0,5`. Neither may pass in silence. With `control` it is `0.5`.
"""
import json
import sys
import tempfile
from pathlib import Path

from checks.harness.launcher import run
from checks.harness.spectra import mgf, peak_lines, spectrum_of

PEPTIDE, Q_VALUE = "LVNELTEFAK", "0.5" if "control" in sys.argv else "0,5"
spectrum, passed = spectrum_of(PEPTIDE), []
texts = {
    "library.mgf": mgf(PEPTIDE, SEQ=PEPTIDE, QVALUE=Q_VALUE),
    "library.msp": f"Name: {PEPTIDE}/2\nComment: Parent={spectrum['precursor_mz']} QValue={Q_VALUE}\nNum peaks: 18\n{peak_lines(spectrum)}\n",
}
with tempfile.TemporaryDirectory() as scratch:
    for name, text in texts.items():
        (path := Path(scratch, name)).write_text(text)
        print(found := json.loads(run("inspect", path, "--json").stdout))
        if not (found["left_out"] or found["problems"]):
            passed.append(name)
print("the entry passes in", passed)
sys.exit(bool(passed))
