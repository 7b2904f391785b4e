"""searching.md: `lab watch` deposits the libraries that appear in its folder.

A blib in WAL mode is checkpointed, but still open when it settles. The watcher leaves it, and says to close the program. The curator does, the -wal
file goes, and the file is not tried again. With `control`, the writer closes first."""
import sqlite3
import struct
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.users import listed, start_watch
from checks.harness.verdict import until, within

CONTROL = "control" in sys.argv

with staged("--labs", 1) as mesh:
    (folder := mesh.folder / "watched").mkdir()
    blib = sqlite3.connect(folder / "a.blib")
    blib.executescript("""PRAGMA journal_mode = WAL; CREATE TABLE RefSpectraPeaks (RefSpectraID INTEGER, peakMZ, peakIntensity);
        CREATE TABLE RefSpectra (id INTEGER PRIMARY KEY, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks)""")
    for row in range(1, 11):
        it = spectrum_of(peptide := peptide_number(row))
        blib.execute("INSERT INTO RefSpectra VALUES (?, ?, ?, ?, 2, 20)", (row, peptide, peptide, it["precursor_mz"]))
        blib.execute("INSERT INTO RefSpectraPeaks VALUES (?, ?, ?)", (row, struct.pack("<20d", *it["mz"]), struct.pack("<20f", *it["intensity"])))
    blib.commit()
    blib.execute("PRAGMA wal_checkpoint")
    if CONTROL:
        blib.close()
    start_watch(mesh, folder, log := mesh.folder / "watch.log", "--settle", 1)
    until("the watcher has looked at it", lambda: listed(mesh) or "a.blib is left" in log.read_text())
    blib.close()
    is_saved = within(45, lambda: [row["spectra"] for row in listed(mesh)] == [10])
    print(log.read_text(), "saved:", is_saved)
sys.exit(not is_saved)
