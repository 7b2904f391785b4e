"""deposits.md: "If the disk is full or fsync fails, deposits are refused with 503", and 400 means that the file is faulty.
A blib library is copied once more before it is read. If that copy meets the full disk, the answer is 400, which no client repeats,
and `lab watch` gives the file up. Give `control` as an argument for a disk with room."""
import gzip, sqlite3, struct, sys

from checks.harness.nodes import until_healthy
from checks.harness.processes import room_for
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import PEAKS
from checks.harness.users import at_node

with staged("--labs", 1) as mesh:
    file = mesh.folder / "library.blib"
    with sqlite3.connect(file) as blib:
        blib.execute("CREATE TABLE RefSpectra (id INTEGER PRIMARY KEY, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks)")
        blib.execute("CREATE TABLE RefSpectraPeaks (RefSpectraID, peakMZ, peakIntensity)")
        for nth in range(20_000):
            blib.execute("INSERT INTO RefSpectra VALUES (?, 'AEFVEVTK', 'AEFVEVTK', 461.7477, 2, 4)", [nth])
            blib.execute("INSERT INTO RefSpectraPeaks VALUES (?, ?, ?)", [nth, struct.pack("<4d", *PEAKS["mz"]), struct.pack("<4f", *PEAKS["intensity"])])
    (node,) = mesh.nodes("lab")
    stop(mesh, node)
    start(mesh, node, before=room_for(1 << 30 if "control" in sys.argv else 1_000_000))
    until_healthy(node)
    print(reply := at_node(mesh, node, "/v1/deposits?name=library.blib.gz", gzip.compress(file.read_bytes())))
sys.exit(reply[0] not in (200, 201, 503))
