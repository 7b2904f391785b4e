"""formats.md: a peptide is the same however a tool spelt it, and a guessed position gets a warning. MS2PIP 4 counts the positions of `Mods=` from 1, which the reader
supports. But it decides entry by entry, and tries counting from 0 first. So wherever the next residue is the same letter (SS, TT, MM, KK), the modification
moves to it without a word, although every other entry of the file can only be counted from 1.
The file leaves no doubt, so neither a refusal nor a warning beside the wrong peptide is a cure. A file that counts from 0, as NIST's do, must stay right."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import spectrum_of
from checks.harness.users import await_count

PHOSPHO = 79.966331


def precursor(peptide):
    return spectrum_of(peptide)["precursor_mz"] + PHOSPHO / 2


def msp(peptide, position, first):
    """`position` counts from 1. The file calls the first residue `first`: 1 if MS2PIP 4 wrote it, and 0 if NIST did."""
    spectrum = spectrum_of(peptide)
    peaks = "".join(f"{mz}\t{height}\n" for mz, height in zip(spectrum["mz"], spectrum["intensity"]))
    mods = f"1/{position - 1 + first},{peptide[position - 1]},Phospho"
    return f"Name: {peptide}/2\nComment: Mods={mods} Parent={precursor(peptide)}\nNum peaks: {len(spectrum['mz'])}\n{peaks}\n"


def wrong_after_depositing(lab, first, doubled):
    """The entries that the lab does not hold as the file meant them."""
    entries = [("AGSPEVLDFK", 3), ("LTPEAGSDWK", 2), ("VDGSSPEELLR", doubled), ("GEPNVSYMK", 6)]
    status, receipt = mesh.at_lab(lab, "/v1/deposits?name=library.msp", "".join(msp(*entry, first) for entry in entries).encode())
    print(f"the file that counts from {first}:", status, receipt)
    if status == 400:
        return entries
    await_count(mesh, name := f"lab-{lab:04}", 1)
    wrong = []
    for peptide, position in entries:
        query = {**spectrum_of(peptide), "precursor_mz": precursor(peptide)}
        found = [hit["peptide"] for hit in mesh.search([query], labs=[name], deadline_ms=5000)[1]["results"][0]["hits"]][:1]
        print(f"  the file says {(meant := peptide[:position] + '[Phospho]' + peptide[position:])}, and the mesh says {found}")
        wrong += [(peptide, position)] * (found != [meant])
    return wrong


with staged("--labs", 2) as mesh:
    wrong = wrong_after_depositing(0, first=1, doubled=4) + wrong_after_depositing(1, first=0, doubled=5)
sys.exit(bool(wrong))
