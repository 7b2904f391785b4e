"""JN24. privacy.md: "A guarded lab saves such USIs only with `deposit --keep-usi`, and a deposit keeps what it was made with."

A library whose accession is not public yet goes to a guarded lab. Its hit must not name the run. The lab then loses the deposit's file, and the same library
must restore it, even if that upload asks for USIs. With `control` the lab is open, and the hit has its USI throughout."""
import shutil
import sys
from pathlib import Path

from checks.harness.scene import staged, start, stop
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import hits_of
from checks.harness.verdict import need, until

CONTROL, USI, PEPTIDE = "control" in sys.argv, "mzspec:PXD099999:patient7:scan:1", peptide_number(1)

with staged("--labs", 1, *[] if CONTROL else ["--guarded"]) as mesh:
    def is_right():
        print("the hit has", usi := until("a hit", lambda: hits_of(mesh, PEPTIDE))[0].get("usi"))
        return usi == (USI if CONTROL else None)

    (library := mesh.folder / "library.mgf").write_text(mgf(PEPTIDE, TITLE=USI, SEQ=PEPTIDE))
    need("a receipt", mesh.deposit(0, library.read_bytes()) == 201)
    if not is_right():
        sys.exit(1)
    stop(mesh, node := mesh.nodes("lab")[0])
    shutil.rmtree(Path(node["data_dir"]) / "log")
    start(mesh, node)
    print((done := mesh.run("deposit", library, "--lab", "lab-0000", *[] if CONTROL else ["--keep-usi"])).stdout, done.stderr)
    sys.exit(done.returncode != 0 or not is_right())
