"""G14. WATCH-1: `lab watch` takes a file "once it is unchanged for 30 s". CTX-6: "`--sdrf` gives a file its own rows".

A pooled run waits for its rows. They are added to the SDRF one after the other, well within `--settle`. The deposit must get both.
With `control` they are written at once."""
import sys
import time

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed, start_watch
from checks.harness.verdict import until, within

ROWS = ["s1\tnormal\tpool.raw\n", "s2\tmalaria\tpool.raw\n"]

with staged("--labs", 1) as mesh:
    (sheet := mesh.folder / "sdrf.tsv").write_text("source name\tcharacteristics[disease]\tcomment[data file]\ns0\tnormal\tother.raw\n")
    (folder := mesh.folder / "finished").mkdir()
    (folder / "pool.mgf").write_text(library([1]))
    start_watch(mesh, folder, log := mesh.folder / "watch.log", "--settle", 8, "--sdrf", sheet)
    until("the run waits for its rows", lambda: "has no row" in log.read_text())
    for text in ["".join(ROWS)] if "control" in sys.argv else ROWS:
        with open(sheet, "a") as out:
            out.write(text)
        time.sleep(4)
    until("the run is deposited", lambda: listed(mesh))
    is_whole = within(12, lambda: "malaria" in str(listed(mesh)))
    print(log.read_text().replace(f"{mesh.folder}/", ""))
sys.exit(not is_whole)
