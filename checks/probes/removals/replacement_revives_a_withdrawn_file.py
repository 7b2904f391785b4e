"""withdrawal.md: "Any upload that has one of the deposit's scans is refused with 409, whatever file, table or flags it comes with."
copies.md: "A withdrawn file without a number goes by 0, as in `--revive 0`." deposits.md: `withdraw DIGEST` erases a file, "and refuses it from then on".

A patient's spectra are sent while the directory is down, get no receipt, and are withdrawn by their digest. Later the lab replaces an
unrelated library by a new edition, into which those scans have been merged. That must get 409, and name 0.
With `control`, the patient's file had got a number before it was withdrawn.
"""
import sys
import time

from checks.harness.curating import command
from checks.harness.nodes import all_well
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number
from checks.harness.users import hits_of
from checks.harness.verdict import need, until

is_control = "control" in sys.argv
with staged("--labs", 1) as mesh:
    files = {"library.mgf": range(1, 41), "patient.mgf": range(101, 121), "library-2.mgf": [*range(1, 51), *range(101, 121)], "library-3.mgf": range(1, 61)}
    for name, numbers in files.items():
        (mesh.folder / name).write_text(library(numbers))
    need("the library is saved", command(mesh, "deposit", mesh.folder / "library.mgf"))
    replicas = [] if is_control else mesh.nodes("directory")
    stop(mesh, *replicas)
    status, _ = mesh.at_lab(0, "/v1/deposits?name=patient.mgf", (mesh.folder / "patient.mgf").read_bytes())
    need(f"the patient's file gets {status}", status == (201 if is_control else 503))
    for replica in replicas:
        start(mesh, replica)
    all_well(mesh.layout["nodes"])

    def digest():
        status, listed = mesh.at_lab(0, "/v1/deposits?confirmed=true")
        rows = listed["deposits"] if is_control else listed.get("set_aside", []) if status == 200 else []
        return next((row["digest"] for row in rows if row["name"] == "patient.mgf"), None)
    withdrawn = until("the lab lists the file", digest, 90)
    until("it is withdrawn", lambda: command(mesh, "withdraw", withdrawn, "--yes"))
    time.sleep(11)
    status, problem = mesh.at_lab(0, "/v1/deposits?name=library-2.mgf", (mesh.folder / "library-2.mgf").read_bytes())
    print("the new edition as a plain upload:", status, problem.get("detail"))
    need("the lab knows the withdrawn scans", status == 409)

    is_saved = command(mesh, "deposit", mesh.folder / "library-2.mgf", "--replace=1")
    time.sleep(2)
    back = [hit for number in files["patient.mgf"] for hit in hits_of(mesh, peptide_number(number))]
    print(f"{len(back)} of the 20 withdrawn spectra are searched", *back[:1])
    if not is_saved:
        need("an edition without those scans replaces the library", command(mesh, "deposit", mesh.folder / "library-3.mgf", "--replace=1"))
        until("it is searched", lambda: hits_of(mesh, peptide_number(60)))
sys.exit(bool(back))
