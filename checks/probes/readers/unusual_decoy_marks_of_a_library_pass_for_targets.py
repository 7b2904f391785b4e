"""FILE-5: decoys are never deposited, and a doubtful mark is an error.

A library marks its decoy with `1.0`, as pandas writes a column with a gap, or with R's `T`. A table of matches knows both. In MGF, MSP and mzSpecLib,
the decoy is saved as a target, with no warning. So it is with any other word that is not understood. With `control`, the mark is `1`."""
import json
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peak_lines, spectrum_of


def entry(kind, peptide, mark):
    spectrum = spectrum_of(peptide)
    mz, peaks = spectrum["precursor_mz"], peak_lines(spectrum)
    return {
        "mgf": mgf(peptide, SEQ=peptide, DECOY=mark),
        "msp": f"Name: {peptide}/2\nComment: Parent={mz} Mods=0 Decoy={mark}\nNum peaks: {len(spectrum['mz'])}\n{peaks}\n",
        "mzSpecLib.txt": f"<Spectrum={len(peptide)}>\nMS:1000744|selected ion m/z={mz}\n[1]MS:1003275|other attribute name=Decoy\n"
                         f"[1]MS:1003276|other attribute value={mark}\n<Analyte=1>\nMS:1003270|proforma={peptide}/2\n<Peaks>\n{peaks}\n",
    }[kind]


with staged("--labs", 1) as mesh:
    saved = []
    for target, decoy in [("0", "1")] if "control" in sys.argv else [("0.0", "1.0"), ("F", "T"), ("FALSCH", "WAHR")]:
        for kind in ["mgf", "msp", "mzSpecLib.txt"]:
            (file := mesh.folder / f"library.{kind}").write_text(entry(kind, "AEFVEVTK", target) + entry(kind, "AFETLENVLK", decoy))
            receipt = json.loads(mesh.run("deposit", file, "--lab", "lab-0000", "--json").stdout.splitlines()[-1])
            print(kind, decoy, receipt.get("spectra"), receipt["failed"])
            saved.append(receipt.get("spectra", 0))
sys.exit(2 in saved)
