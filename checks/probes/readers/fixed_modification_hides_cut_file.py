"""formats.md: an MSP file that was cut between two peak lines gets a warning, and so does a misspelt residue whose position is guessed. With
`--fixed-modification` the command rewrites the file and throws those warnings away, so a cut library is "saved" without a word.
The second file has a wrong count of peaks in its middle, which stays a warning even if cut files come to be refused."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.verdict import need


def msp(peptide):
    spectrum = spectrum_of(peptide)
    peaks = [f"{mz}\t{height}\n" for mz, height in zip(spectrum["mz"], spectrum["intensity"])]
    return [f"Name: {peptide}/2\n", f"PrecursorMZ: {spectrum['precursor_mz']}\n", f"Num peaks: {len(peaks)}\n", *peaks, "\n"]


with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    lines = [line for number in range(100) for line in msp(peptide_number(number))]
    (cut := Path(scratch, "cut.msp")).write_text("".join(lines[:24 * 9 + 7]))  # 9 of 100 entries, and 4 peaks of the next
    (holed := Path(scratch, "holed.msp")).write_text("".join(lines[:24 * 9 + 7] + lines[24 * 10 - 1:]))
    (whole := Path(scratch, "whole.msp")).write_text("".join(lines))
    fixed = ["--fixed-modification", "Carbamidomethyl@C"]

    def is_told(path, *flags):
        done = mesh.run("deposit", path, "--lab", "lab-0000", *flags)
        print(f"deposit {' '.join(flags)}: exit {done.returncode}\n{(done.stdout + done.stderr).replace(scratch, '')}")
        return done.returncode != 0 or "warning" in done.stdout + done.stderr

    need("control: a sound file is saved without a warning", not is_told(whole, *fixed))
    need("control: without the flag there is a warning", is_told(cut) and is_told(holed))
    silent = [path for path in (cut, holed) if not is_told(path, *fixed)]
sys.exit(bool(silent))
