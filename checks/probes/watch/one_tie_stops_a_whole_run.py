"""US14. unidentified.md: "`lab watch --keep-unidentified` deposits each run as soon as it has settled."

A run of 40 spectra has a table that labels ten. For an eleventh, two peptides tie that differ by I and L.
The run must be saved whole, with that spectrum unidentified. With `control` the table lacks the tie."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import listed
from checks.harness.verdict import until
from checks.probes.kits.unidentified_runs import curate, write_run, write_table

TIED = next(scan for scan in range(11, 41) if "L" in peptide_number(scan))

with staged("--labs", 1) as mesh:
    (folder := mesh.folder / "archive").mkdir()
    write_run(folder / "a.mgf", range(1, 41))
    table, peptide = write_table(folder / "a.tsv", range(1, 11)), peptide_number(TIED)
    if "control" not in sys.argv:
        table.write_text(table.read_text() + "".join(f"{TIED}\t{tied}\t2\t0\n" for tied in (peptide, peptide.replace("L", "I"))))
    until("the lab is ready", lambda: mesh.at_lab(0, "/v1/deposits")[0] == 200)
    curate(mesh, "lab", "watch", folder, "--once", "--settle", 0, "--keep-unidentified")
    print("the deposits' spectra and unidentified ones are", saved := [(row["spectra"], row["unidentified"]) for row in listed(mesh)])
sys.exit(saved != [(40, 30)])
