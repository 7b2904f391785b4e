"""formats.md: a deposit is refused if "the rest cannot be read", a skipped entry is listed and "the others keep their indexes", and "Decoys are left out
of a deposit". A deposit is all or nothing.

One sector of 512 bytes of a dlib is zero, as a crash or a rescued disk leaves it. SQLite's own `PRAGMA quick_check` finds that, and the lab does not ask
it. A zeroed row has the number 0, so `WHERE rowid > ?` passes over it. The file gets 201 with no problem and no warning, but lacks entries. If the sector
is of `peptidetoprotein`, decoys are deposited and searched as targets. A refusal would do. With `control` the files are whole."""
import json
import sqlite3
import struct
import sys
import zlib
from contextlib import closing

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.verdict import need

ENTRIES, TRIES = 600, 40


def dlib(path, first):
    """Every second entry is a decoy."""
    peptides = [peptide_number(first + nth) for nth in range(ENTRIES)]
    with closing(sqlite3.connect(path)) as file, file:
        file.executescript("""PRAGMA page_size = 4096; CREATE TABLE entries (PrecursorMz double, PrecursorCharge int, PeptideModSeq string,
            PeptideSeq string, MassEncodedLength int, MassArray blob, IntensityArray blob);
            CREATE TABLE peptidetoprotein (PeptideSeq string, isDecoy boolean, ProteinAccession string)""")
        for nth, peptide in enumerate(peptides):
            spectrum = spectrum_of(peptide)
            arrays = [zlib.compress(struct.pack(f">{len(spectrum[name])}{kind}", *spectrum[name])) for name, kind in (("mz", "d"), ("intensity", "f"))]
            file.execute("INSERT INTO entries VALUES (?, 2, ?, ?, ?, ?, ?)", (spectrum["precursor_mz"], peptide, peptide, 8 * len(spectrum["mz"]), *arrays))
            file.execute("INSERT INTO peptidetoprotein VALUES (?, ?, ?)", (peptide, nth % 2, f"sp|P{nth:05}|SOME_HUMAN"))
    return peptides


def is_sound(path):
    with closing(sqlite3.connect(path)) as file:
        try:
            return file.execute("PRAGMA quick_check").fetchall() == [("ok",)]
        except sqlite3.DatabaseError:
            return False


with staged("--labs", 1) as mesh:
    sent, refused, short, with_decoys = 0, 0, [], []
    for nth in range(TRIES):
        peptides = dlib(path := mesh.folder / f"{nth}.dlib", nth * ENTRIES)
        file = bytearray(path.read_bytes())
        if "control" not in sys.argv:
            row = nth * ENTRIES // TRIES  # By turns, the sector of an entry and that of its protein.
            start = file.find(f"sp|P{row:05}".encode() if nth % 2 else 2 * peptides[row].encode()) // 512 * 512
            file[start:start + 512] = bytes(512)
            path.write_bytes(file)
            if is_sound(path):
                continue
        status, receipt = mesh.at_lab(0, "/v1/deposits?name=a.dlib", bytes(file))
        need("the lab answers", status in (201, 400))
        sent, refused = sent + 1, refused + (status == 400)
        if status == 201:
            request = json.dumps({"sequences": peptides, "deadline_ms": 10000}).encode()
            answer = call(mesh.layout["gateways"][0] + "/v1/peptides", mesh.token(0), request)[1] or {}
            need("a look-up is complete", answer.get("status") == "complete")
            held = [bool(result["labs"]) for result in answer["results"]]
            short += [held[::2].count(False)] * (not all(held[::2]) and not receipt.get("warnings"))
            with_decoys += [sum(held[1::2])] * any(held[1::2])
    need("enough files were sent", sent >= TRIES / 2)
    need("whole files are taken", "control" not in sys.argv or not refused)
    print(f"of {sent} files, {refused} were refused; {len(short)} got a receipt and silently lack targets {short}; "
          f"{len(with_decoys)} have decoys that are searched {with_decoys}")
sys.exit(bool(short or with_decoys))
