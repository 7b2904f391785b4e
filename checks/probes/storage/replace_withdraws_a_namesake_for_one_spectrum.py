"""GEN-3: "Never lose data that was confirmed as saved." `deposit --help`: `--replace` withdraws only "if a FILE was deposited before".

Two projects each have a library.mgf of 50 spectra. They share one, a standard. A script sends both with `--replace`, which 0.3.0 takes as two deposits.
The first library must stay. With `control` they share no spectrum."""
import sys
import time

from checks.harness.curating import command, searched
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need, unstaged

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))


with staged("--labs", 1) as mesh:
    for project, scans in (("liver", [1, *range(100, 149)]), ("plasma", [2 if CONTROL else 1, *range(200, 249)])):
        (file := mesh.folder / project / "library.mgf").parent.mkdir()
        file.write_text("".join(mgf(it, SEQ=it) for it in map(peptide_number, scans)))
        need("the first library is saved", command(mesh, "deposit", file, "--replace") or project == "plasma")
    time.sleep(11)
    print("a spectrum of the first library is found in", found := searched(mesh, 100))
sys.exit(found != [1])
