"""searching.md: "A file is deposited once it has not changed", and one "that changes after it was deposited becomes a second deposit".
A withdrawn library shares 11 reference spectra with others. Those are not the withdrawn run, and must still be deposited, once they are approved.
The control shares nothing, and must be deposited unasked."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.users import answering, hits_of, listed, start_watch
from checks.harness.verdict import need

STANDARDS = range(11)
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (folder := Path(scratch, "folder")).mkdir()
    write = lambda name, *parts: (folder / name).write_text("".join(map(library, parts)))
    start_watch(mesh, folder, Path(scratch, "log"), "--settle", 1)
    write("patient.mgf", STANDARDS, range(100, 150))
    write("yeast.mgf", STANDARDS, range(200, 290))
    need("both are deposited", answering(20, lambda: len(listed(mesh)) == 2, *folder.glob("*.mgf")))
    number = next(row["deposit"] for row in listed(mesh) if row["name"] == "patient.mgf")
    need("one is withdrawn", mesh.run("withdraw", number, "--yes", "--lab", "lab-0000").returncode == 0)
    write("control.mgf", range(300, 390))
    write("mouse.mgf", STANDARDS, range(400, 490))
    write("yeast.mgf", STANDARDS, range(200, 290), [500])
    look = lambda: {name: bool(hits_of(mesh, peptide_number(it))) for name, it in dict(control=300, new=400, changed=500).items()}
    answering(18, lambda: all(look().values()), *(folder / f"{it}.mgf" for it in ("mouse", "yeast")))
    found = look()
    print(found, Path(scratch, "log").read_text(), sep="\n")
need("control: a library without the standards is deposited", found["control"])
sys.exit(not all(found.values()))
