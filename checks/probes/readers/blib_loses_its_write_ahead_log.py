"""api.md: a deposit is all or nothing; formats.md: "A blib that is cut off is refused whole". SQLite (wal.html, section 4): "If a database file is
separated from its WAL file, then transactions that were previously committed to the database might be lost". `deposit` sends only the main file, and the
reader rewrites the header's two bytes that say so. Of a library whose writer is still open, or was killed, 100 of 150 committed entries are saved without
a word.

It holds if all 150 are saved, or if the command fails and saves nothing. In the control the writer has closed the library, which must then be saved whole."""
import sqlite3
import sys

from checks.harness.scene import staged
from checks.harness.users import listed
from checks.harness.verdict import need
from checks.probes.kits.open_blib import write

with staged("--labs", 2) as mesh:
    def deposit(path, lab):
        done = mesh.run("deposit", path, "--lab", f"lab-{lab:04}")
        print(done.stdout, done.stderr)
        return done.returncode == 0, [row["spectra"] for row in listed(mesh, lab)]

    write(closed := mesh.folder / "closed.blib").close()
    need("a closed library is saved whole", deposit(closed, 0) == (True, [150]))
    if "control" in sys.argv:
        sys.exit(0)
    writer = write(path := mesh.folder / "open.blib")
    need("SQLite reads 150 entries", sqlite3.connect(path).execute("SELECT count(*) FROM RefSpectra").fetchone() == (150,))
    sys.exit(deposit(path, 1) not in [(True, [150]), (False, [])])
