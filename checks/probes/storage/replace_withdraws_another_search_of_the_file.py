"""GEN-3: "Never lose data that was confirmed as saved."

One file has two runs, and its table names both. Run A is deposited with `--run A`. Run B is then sent with `--run B --replace`, which 0.3.0 saves beside A.
The two deposits share no spectrum. A must stay. With `control` there is no `--replace`."""
import sys
import time

from checks.harness.curating import command, searched
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need, unstaged

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))


with staged("--labs", 1) as mesh:
    rows = [("AB"[scan > 20], scan, peptide_number(scan)) for scan in range(1, 41)]
    (file := mesh.folder / "merged.mgf").write_text("".join(mgf(it, SCANS=scan, TITLE=f"{name}.{scan}.{scan}.2") for name, scan, it in rows))
    (table := mesh.folder / "merged.tsv").write_text("run\tscan\tpeptide\n" + "".join(f"{name}\t{scan}\t{it}\n" for name, scan, it in rows))
    words = ["deposit", file, "--identifications", table, "--prefiltered", "--run"]
    need("run A", command(mesh, *words, "A"))
    command(mesh, *words, "B", *([] if CONTROL else ["--replace"]))
    time.sleep(11)
    print("run A is searched in", found := searched(mesh), "and run B in", searched(mesh, 40))
sys.exit(found != [1])
