"""TH4. copies.md: if a withdrawn deposit's hashes "were lost in both places on all nodes", "every upload" is asked.

A library is withdrawn for a patient's scans, and a clean version replaces it. The lone node then loses both folders of hashes, as in a move without them.
A plain upload of the patient's scans must get 409. With `control`, nothing has replaced the withdrawn library.

With `replacement`, nothing has either, and the patient's scans come in a new version of another library, with `--replace=2`."""
import shutil
import sys
import time
from pathlib import Path

from checks.harness.curating import command
from checks.harness.nodes import all_well
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number
from checks.harness.users import await_count, hits_of, listed
from checks.harness.verdict import need, until

LIBRARY, PATIENT, OTHER = range(50), range(100, 150), range(200, 250)

with staged("--labs", 1) as mesh:
    def deposit(numbers, *flags):
        (file := mesh.folder / "library.mgf").write_text(library(numbers))
        return command(mesh, "deposit", file, *flags)

    (node,) = mesh.nodes("lab")
    need("the first version", deposit([*LIBRARY, *PATIENT]))
    need("its withdrawal", command(mesh, "withdraw", 1, "--yes"))
    need("the second deposit", deposit(LIBRARY, "--replace=1") if len(sys.argv) == 1 else deposit(OTHER))
    until("the file is erased", lambda: len(list(Path(node["data_dir"]).glob("log/*.deposit"))) == 1)
    need("the lab knows the patient's scans", mesh.deposit(0, library(PATIENT).encode()) == 409)
    time.sleep(3)
    stop(mesh, node)
    for folder in [*mesh.folder.rglob("*withdrawn-hashes"), Path(node["data_dir"]) / "hashes"]:
        shutil.rmtree(folder)
    start(mesh, node)
    all_well([node])

    if "replacement" in sys.argv:
        deposit([*OTHER, *PATIENT], "--replace=2")
    else:
        print(mesh.at_lab(0, "/v1/deposits?name=patient.mgf", library(PATIENT).encode()))
    await_count(mesh, "lab-0000", len(listed(mesh)))
    print(back := sum(bool(hits_of(mesh, peptide_number(it))) for it in PATIENT), "of the 50 withdrawn spectra are found again")
sys.exit(bool(back))
