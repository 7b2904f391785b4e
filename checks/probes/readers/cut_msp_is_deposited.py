"""api.md promises that an entry which the file's end cuts off "is not counted, is a problem, and makes the exit non-zero", and that a
deposit is all or nothing. An MSP file that is cut between two peak lines passes `inspect` as whole, and is deposited with its last
spectrum mutilated, so that hit has a wrong score for good. dd72b55 mended the other formats and wrote this one into formats.md.
`inspect` must still count the published libraries that end that way, so only the deposit is judged here."""
import subprocess, sys, tempfile

from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS
from checks.harness.verdict import until


def msp(peptide):
    peaks = "".join(f"{mz}\t{intensity}\n" for mz, intensity in zip(*PEAKS.values()))
    return f"Name: {peptide}/2\nPrecursorMZ: {PRECURSORS[peptide]}\nNum peaks: 4\n{peaks}\n"


whole = msp("AEFVEVTK") + msp("PEPTIDEWWK") + msp("LVNELTEFAK")
lines = whole.splitlines(keepends=True)
cut = "".join(lines[:8 + 5])  # The second entry has two of its four peaks, and the third is gone.

with tempfile.NamedTemporaryFile("w", suffix=".msp") as file:
    file.write(cut)
    file.flush()
    done = subprocess.run([BINARY, "inspect", file.name, "--json"], capture_output=True, text=True)
    print("inspect exits with", done.returncode, done.stdout.splitlines()[-1])

with staged("--labs", 2) as mesh:
    print("control, the whole file:", mesh.at_lab(0, "/v1/deposits?name=whole.msp", whole.encode()))
    print("the cut file:", receipt := mesh.at_lab(1, "/v1/deposits?name=cut.msp", cut.encode()))
    is_taken = receipt[0] in (200, 201)
    until("the deposits are searched", lambda: mesh.ask("PEPTIDEWWK")[1]["covered"] == {"lab-0000": 1, "lab-0001": int(is_taken)})
    hits = mesh.search([{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, **PEAKS}], distinct="spectrum")[1]["results"][0]["hits"]
    print("the scores of that very spectrum:", {hit["lab"]: hit["score"] for hit in hits})
sys.exit(any(hit["score"] < 1 for hit in hits))
