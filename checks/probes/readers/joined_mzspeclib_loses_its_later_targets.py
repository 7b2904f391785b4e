"""FILE-1, FILE-5. Three mzSpecLib files are joined with cat: targets, decoys, and more targets. Each states its origin in its own attribute set `all`.
The third file's targets inherit the second's set, and are left out as decoys, with exit 0. With `control`, the decoys come last."""
import contextlib
import json
import sys
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import peak_lines, peptide_number, spectrum_of
from checks.harness.verdict import need


def one_file(numbers, origin="MS:1003073|observed spectrum"):
    text = f"<mzSpecLib>\nMS:1003186|library format version=1.0\n<AttributeSet Spectrum=all>\nMS:1003072|spectrum origin type={origin}\n"
    for number in numbers:
        spectrum = spectrum_of(peptide := peptide_number(number))
        text += (f"<Spectrum={number + 1}>\nMS:1000041|charge state=2\nMS:1000744|selected ion m/z={spectrum['precursor_mz']}\nMS:1003059|number of peaks=20\n"
                 f"<Analyte=1>\nMS:1003270|proforma peptidoform ion notation={peptide}/2\n<Peaks>\n{peak_lines(spectrum)}\n")
    return text


parts = [one_file(range(5, 10), "MS:1003195|shuffle-and-reposition decoy spectrum"), one_file(range(10, 15))]
with staged("--labs", 1) as mesh, contextlib.chdir(mesh.folder):
    Path("all.mzSpecLib.txt").write_text(one_file(range(5)) + "".join(parts[::-1] if "control" in sys.argv else parts))
    done = mesh.run("deposit", "all.mzSpecLib.txt", "--lab", "lab-0000", "--json")
    print(done.stdout, done.stderr)
    need("it is saved, or refused as faulty", done.returncode == 0 or "line" in done.stderr)
sys.exit(done.returncode == 0 and json.loads(done.stdout.splitlines()[-1])["spectra"] != 10)
