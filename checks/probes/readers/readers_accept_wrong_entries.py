"""Small cases in which `deposit` exits with 0, gives no warning, and stores a wrong peptide, a decoy or a match without a q-value."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import PEAKS
from checks.harness.verdict import until

import sqlite3, struct

PEAK_LINES = "".join(f"{mz} {intensity}\n" for mz, intensity in zip(*PEAKS.values()))
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    def stored(*arguments):
        done = mesh.run("deposit", *arguments, "--lab", "lab-0000")
        if done.returncode or "warning" in done.stdout + done.stderr:
            return []
        count = len(mesh.at_lab(0, "/v1/deposits")[1]["deposits"])
        until("the deposit is searched", lambda: mesh.ask("AEFVEVTK")[1]["covered"] == {"lab-0000": count})
        answer = mesh.search([{"precursor_mz": 800, "charge": 2, **PEAKS}], precursor_da=500, after={"lab-0000": count - 1})[1]
        return [hit["peptide"] for hit in answer["results"][0]["hits"]]

    def table(text, precursor):
        Path(scratch, "run.mgf").write_text(f"BEGIN IONS\nSCANS=1\nPEPMASS={precursor}\nCHARGE=2+\n{PEAK_LINES}END IONS\n")
        Path(scratch, "run.tsv").write_text(text)
        return stored(Path(scratch, "run.mgf"), "--identifications", Path(scratch, "run.tsv"))

    with sqlite3.connect(blib := Path(scratch, "tmt.blib")) as db:
        db.executescript("""CREATE TABLE RefSpectra (id INTEGER PRIMARY KEY, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks);
            CREATE TABLE RefSpectraPeaks (RefSpectraID, peakMZ, peakIntensity); CREATE TABLE Modifications (RefSpectraID, position, mass);
            INSERT INTO RefSpectra VALUES (1, 'KPEPTIDER', 'K[+458.3]PEPTIDER', 771.9478, 2, 4);
            INSERT INTO Modifications VALUES (1, 1, 229.162932), (1, 1, 229.162932);""")
        db.execute("INSERT INTO RefSpectraPeaks VALUES (1, ?, ?)", [struct.pack("<4d", *PEAKS["mz"]), struct.pack("<4f", *PEAKS["intensity"])])
    cases = {  # what was stored, and what must not be
        "a `modifications` column in another notation is dropped": (table("scan\tsequence\tmodifications\tq\n1\tLVNELTEFAK\tN3(Deamidated)\t0\n", 582.811), "LVNELTEFAK"),
        "a `label` column of isotope labels hides a rev_ decoy": (table("scan\tpeptide\tlabel\tprotein\tq\n1\tTVEVFEAK\tlight\trev_P1\t0\n", 461.7477), "TVEVFEAK"),
        "a q-value of -1 passes the cut": (table("scan\tpeptide\tq\n1\tAEFVEVTK\t-1\n", 461.7477), "AEFVEVTK"),
        "blib: the N-terminus's label and a first lysine's, as two rows": (stored(blib), "K[TMT6plex][TMT6plex]PEPTIDER"),
    }
    for case, (found, wrong) in cases.items():
        print(f"{case}: {found}", "WRONG" if wrong in found else "")
sys.exit(any(wrong in found for found, wrong in cases.values()))
