"""M6. api.md: a deposit is all or nothing. A blib whose writer is still open has 50 of its 150 entries in its -wal file. A plain upload of the main file
must not be saved with 100. With `control` the writer has closed it, and the upload says so.
It must then be saved whole, and a repeat must get its receipt."""
import sys

from checks.harness.scene import staged
from checks.harness.users import listed
from checks.harness.verdict import need
from checks.probes.kits.open_blib import write

with staged("--labs", 1) as mesh:
    writer = write(path := mesh.folder / "library.blib")
    if is_closed := "control" in sys.argv:
        writer.close()
    print(reply := mesh.at_lab(0, "/v1/deposits?name=library.blib" + "&closed=true" * is_closed, path.read_bytes()))
    if is_closed:
        need("a repeat gets the receipt", mesh.at_lab(0, "/v1/deposits?name=library.blib", path.read_bytes())[0] == 200)
    sys.exit((reply[0], [row["spectra"] for row in listed(mesh)]) != ((201, [150]) if is_closed else (428, [])))
