"""searching.md: with `lab watch`, "Every file and subfolder that is not deposited is named, with the reason." A sound file waits for ever, and is never
named, if a file of the same run cannot be read, such as a link to a run that was archived. The watcher names only that link, and does not say that anything
waits for it. With `control`, the link has another run's name."""
import sys
import tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import start_watch
from checks.harness.verdict import until, within

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (folder := Path(scratch, "finished")).mkdir()
    (folder / "run7.mgf").write_text(library(range(20)))
    (folder / "run8.mgf").write_text(library(range(20, 40)))
    (folder / ("run1.mzML" if "control" in sys.argv else "run7.mzML")).symlink_to(Path(scratch, "archived.mzML"))
    start_watch(mesh, folder, log := Path(scratch, "log"), "--settle", 1)
    until("the other file is deposited", lambda: "run8.mgf: saved" in log.read_text())
    is_named = within(60, lambda: "run7.mgf" in log.read_text())
    print(log.read_text())
sys.exit(not is_named)
