"""A blib of 150 entries, the last 50 of which are in its -wal file until its writer closes it."""
import sqlite3
import struct
from collections.abc import Iterable
from pathlib import Path

from checks.harness.spectra import peptide_number, spectrum_of


def add(blib: sqlite3.Connection, rows: Iterable[int]) -> None:
    for row in rows:
        it = spectrum_of(peptide := peptide_number(row))
        count = len(it["mz"])
        blib.execute("INSERT INTO RefSpectra VALUES (?, ?, ?, ?, 2, ?)", (row, peptide, peptide, it["precursor_mz"], count))
        blib.execute("INSERT INTO RefSpectraPeaks VALUES (?, ?, ?)", (row, struct.pack(f"<{count}d", *it["mz"]), struct.pack(f"<{count}f", *it["intensity"])))
    blib.commit()


def write(path: Path) -> sqlite3.Connection:
    """The writer stays open."""
    blib = sqlite3.connect(path)
    blib.executescript("""PRAGMA journal_mode = WAL; CREATE TABLE RefSpectraPeaks (RefSpectraID INTEGER, peakMZ, peakIntensity);
        CREATE TABLE RefSpectra (id INTEGER PRIMARY KEY, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks)""")
    add(blib, range(1, 101))
    blib.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    add(blib, range(101, 151))
    return blib
