"""replacing.md: for "another table", the lab "finds the deposit by its scans, and asks for its number". copies.md: "Has a scan of live deposit N": 409.
"Never lose data that was confirmed as saved."

One file has two runs, and its table names both. Run A is deposited with `--run A`. Run B is then sent with `--run B --replace --keep-unidentified`,
as by a script that repeats one command for each run. Nobody has named deposit 1, so its 20 peptides must stay searchable.
With `control` there is no `--keep-unidentified`.
"""
import sys
import time

from checks.harness.curating import command, searched
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    rows = [("AB"[scan > 20], scan, peptide_number(scan)) for scan in range(1, 41)]
    (file := mesh.folder / "merged.mgf").write_text("".join(mgf(it, SCANS=scan, TITLE=f"{name}.{scan}.{scan}.2") for name, scan, it in rows))
    (table := mesh.folder / "merged.tsv").write_text("run\tscan\tpeptide\n" + "".join(f"{name}\t{scan}\t{it}\n" for name, scan, it in rows))
    words = ["deposit", file, "--identifications", table, "--prefiltered", *([] if "control" in sys.argv else ["--keep-unidentified"]), "--replace", "--run"]
    need("run A is saved", command(mesh, *words, "A"))
    if not command(mesh, *words, "B"):
        need("run B is saved with the answer", command(mesh, *words, "B", "--beside", 1))
    time.sleep(11)
    print("run A is searched in", found := searched(mesh), "and run B in", other := searched(mesh, 40))
    command(mesh, "lab", "deposits")
    need("run B is searched", other)
sys.exit(not found)
