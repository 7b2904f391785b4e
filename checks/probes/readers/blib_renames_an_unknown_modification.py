"""CLI-2: "an unknown modification is never dropped"; formats.md: blib is read "with the exact masses of `Modifications`", and "An unknown modification keeps its spelling".
A blib's exact mass that Unimod does not know is replaced by whichever usual modification lies within 0.1 of the rounded mass in `peptideModSeq`: K+100.0524 is saved as K[Succinyl] (100.0160)."""
import sqlite3, struct, sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

# The control's rounded mass is near no usual modification.
CASES = {"ALDEKFGHVR": 100.052429, "VLDEKFGHVR": 4.013419, "WLDEKFGHVR": 123.456789}

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    spectra = {bare: {**spectrum_of(bare), "precursor_mz": spectrum_of(bare)["precursor_mz"] + mass / 2} for bare, mass in CASES.items()}
    with sqlite3.connect(path := Path(scratch, "a.blib")) as blib:
        blib.executescript("""CREATE TABLE RefSpectra (id INTEGER PRIMARY KEY, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks);
            CREATE TABLE RefSpectraPeaks (RefSpectraID INTEGER, peakMZ, peakIntensity); CREATE TABLE Modifications (id INTEGER PRIMARY KEY, RefSpectraID INTEGER, position, mass)""")
        for row, (bare, it) in enumerate(spectra.items(), 1):
            count = len(it["mz"])
            blib.execute("INSERT INTO RefSpectra VALUES (?, ?, ?, ?, 2, ?)", (row, bare, bare.replace("K", f"K[{CASES[bare]:+.1f}]"), it["precursor_mz"], count))
            blib.execute("INSERT INTO RefSpectraPeaks VALUES (?, ?, ?)", (row, struct.pack(f"<{count}d", *it["mz"]), struct.pack(f"<{count}f", *it["intensity"])))
            blib.execute("INSERT INTO Modifications VALUES (?, ?, 5, ?)", (row, row, CASES[bare]))
    done = mesh.run("deposit", path, "--lab", "lab-0000")
    print(done.stdout, done.stderr)
    need("it is deposited", done.returncode == 0)
    await_count(mesh, "lab-0000", 1)
    saved = [result["hits"][0]["peptide"] for result in mesh.search(list(spectra.values()), deadline_ms=5000)[1]["results"]]
    print(*zip(CASES.values(), saved), sep="\n")
    is_kept = [f"[{mass:+.4f}]" in peptide for mass, peptide in zip(CASES.values(), saved)]
    need("control: the third keeps its mass", is_kept[2])
sys.exit(not all(is_kept))
