"""searching.md: "A file is deposited once it has not changed". The mesh goes back to a backup and forgets one library, which was never
withdrawn. From then on `lab watch` calls every new library that has the same 11 reference spectra forgotten, although it was never
sent, and although a live library has those spectra too. It must be deposited once it is approved, and the first library unasked."""
import shutil, sys, tempfile, time
from pathlib import Path

from checks.harness.folders import copy_folder
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import answering, listed, start_watch
from checks.harness.verdict import need

with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    folder, backup, watched, log = (Path(scratch, name) for name in ("mesh", "backup", "watched", "log"))
    folder.mkdir(), watched.mkdir()
    saved = lambda: {row["name"] for row in listed(mesh)}
    put = lambda name, first, standards=range(11): (watched / name).write_text(library([*standards, *range(first, first + 50)]))
    for name, first in ("monday.mgf", 100), ("tuesday.mgf", 200):
        with staged(*(["--labs", 1] if first == 100 else []), folder=folder) as mesh:
            put(name, first)
            start_watch(mesh, watched, log, "--settle", 1)
            need(f"{name} is deposited", answering(60, lambda: f"{name}: saved" in log.read_text(), watched / "tuesday.mgf"))
            time.sleep(1)
        if not backup.exists():
            copy_folder(folder, backup)
    (watched / "tuesday.mgf").unlink()
    shutil.rmtree(folder)
    copy_folder(backup, folder)
    with staged(folder=folder) as mesh:
        put("wednesday.mgf", 300), put("control.mgf", 400, standards=[])
        start_watch(mesh, watched, log, "--settle", 1)
        need("control: a library without the standards is deposited", answering(20, lambda: "control.mgf" in saved(), watched / "control.mgf"))
        found = answering(10, lambda: "wednesday.mgf" in saved(), watched / "wednesday.mgf")
        print(log.read_text().replace(f"{watched}/", ""), "the lab has", sorted(saved()))
sys.exit(not found)
