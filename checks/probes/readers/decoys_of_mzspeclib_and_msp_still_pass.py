"""FILE-5. formats.md: an entry is a decoy by "a name that begins with `DECOY_`", or by "every field or column that is called `Protein`, `ProteinId`, ...
`ProteinName`".

These are saved as targets: an mzSpecLib's entry named `DECOY_...`, one whose `protein name` or other attribute `Protein_ids` is `rev_P1`, and an MSP
entry whose comment follows its peaks (R14's kind). The files are our own. With `control`, the marks stand where they are read."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peak_lines, peptide_number, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import need

CONTROL = "control" in sys.argv


def speclib(number, of_spectrum="", of_analyte=""):
    it = spectrum_of(peptide := peptide_number(number))
    if CONTROL and of_spectrum + of_analyte:
        of_spectrum, of_analyte = "", "MS:1000885|protein accession=rev_P1\n"
    return (f"<Spectrum={number}>\n{of_spectrum}MS:1000744|selected ion m/z={it['precursor_mz']}\n"
            f"<Analyte=1>\nMS:1003270|proforma={peptide}/2\n{of_analyte}<Peaks>\n{peak_lines(it)}\n")


def msp(number, comment=""):
    it = spectrum_of(peptide := peptide_number(number))
    peaks = f"Num peaks: 20\n{peak_lines(it)}"
    return f"Name: {peptide}/2\nPrecursorMZ: {it['precursor_mz']}\n{comment + peaks if CONTROL else peaks + comment}\n"


DECOYS = [speclib(11, f"MS:1003061|library spectrum name=DECOY_{peptide_number(11)}/2\n"), speclib(12, "", "MS:1000886|protein name=rev_P1\n"),
          speclib(13, "[1]MS:1003275|other attribute name=Protein_ids\n[1]MS:1003276|other attribute value=rev_P1\n")]
FILES = ["<mzSpecLib>\n" + speclib(nth) + decoy for nth, decoy in enumerate(DECOYS, 1)] + [msp(14, "Comment: Protein=rev_P1\n") + msp(4)]
with staged("--labs", 1) as mesh:
    statuses = [mesh.deposit(0, file.encode(), f"library{nth}") for nth, file in enumerate(FILES)]
    need("the lab answers", set(statuses) <= ({201} if CONTROL else {201, 400}))
    print(statuses, counts := [row["spectra"] for row in listed(mesh)])
sys.exit(2 in counts)
