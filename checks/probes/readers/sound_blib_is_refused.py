"""formats.md: a blib can be deposited. BiblioSpec stores an array as it is unless zlib shrinks it, and its reader takes one of numPeaks * 8 (or 4) bytes
as plain (LibReader::getUncompressedPeaks). Ours tries zlib first, and calls the entry faulty if the plain numbers happen to begin like a zlib stream that
would be too long. That hit 4 of 400,000 random small spectra, and one faulty entry has the whole library refused.

The control changes the last bit of each array's first number. The last entry is compressed to just its plain length, and must still be read."""
import random
import sqlite3
import struct
import sys
import zlib

from checks.harness.scene import staged
from checks.harness.spectra import PRECURSOR
from checks.harness.users import await_count
from checks.harness.verdict import need

MZ = [363.8252760584178, 674.9605917725771, 879.4759830902768, 1007.0699534052003, 1071.7580708795754]
HEIGHTS = bytes.fromhex("384ffa471a8041454d7356464cd1bc44e79a3943094e6e46307b7644040fc344"
                        "4766704311cb3b453baba646948e0b45cff1304532131743082ca9439de762478ba87a45")


def packed(kind, numbers):
    return struct.pack(f"<{len(numbers)}{kind}", *numbers)


def ladder(count):
    return packed("d", [200.25 + 41.37 * step for step in range(count)])


rng = random.Random(1)
tries = (packed("f", rng.choices([rng.uniform(100, 900) for _ in range(rng.randint(12, 60))], k=20)) for _ in range(100_000))
same_length = next(it for it in tries if len(zlib.compress(it)) == len(it))
arrays = {"LVNELTEFAK": (packed("d", MZ), packed("f", [3460.98, 972.41, 1453.21, 2038.12, 7370.3])), "VLNELTEFAK": (ladder(17), HEIGHTS)}
if "control" in sys.argv:
    arrays = {peptide: tuple(bytes([it[0] ^ 1]) + it[1:] for it in both) for peptide, both in arrays.items()}
arrays["NVLELTEFAK"] = ladder(20), same_length

with staged("--labs", 1) as mesh:
    with sqlite3.connect(path := mesh.folder / "a.blib") as blib:
        blib.executescript("""CREATE TABLE RefSpectra (id INTEGER PRIMARY KEY, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks);
            CREATE TABLE RefSpectraPeaks (RefSpectraID INTEGER, peakMZ, peakIntensity)""")
        for row, (peptide, (mz, heights)) in enumerate(arrays.items(), 1):
            blib.execute("INSERT INTO RefSpectra VALUES (?, ?, ?, ?, 2, ?)", (row, peptide, peptide, PRECURSOR, len(mz) // 8))
            blib.execute("INSERT INTO RefSpectraPeaks VALUES (?, ?, ?)", (row, mz, zlib.compress(heights) if heights is same_length else heights))
    done = mesh.run("deposit", path, "--lab", "lab-0000")
    print(done.stdout, done.stderr)
    if done.returncode:
        need("it is refused for its arrays", "array" in done.stderr)
        sys.exit(1)
    await_count(mesh, "lab-0000", 1)
    spectra = [{"precursor_mz": PRECURSOR, "charge": 2, "mz": [it for it, in struct.iter_unpack("<d", mz)],
                "intensity": [it for it, in struct.iter_unpack("<f", heights)]} for mz, heights in arrays.values()]
    status, answer = mesh.search(spectra, deadline_ms=5000)
    need("the search is answered", status == 200)
print(best := [[(hit["peptide"], hit["score"]) for hit in result["hits"][:1]] for result in answer["results"]])
sys.exit(best != [[(peptide, 1.0)] for peptide in arrays])
