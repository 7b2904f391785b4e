"""U116. deposits.md: "If another table or flag gives mostly the same peptides for the same file, the command asks". Two commands send one run at once,
with tables of 30 and 31 rows. Both are saved. With `control` one follows the other."""
import sys
from concurrent.futures import ThreadPoolExecutor

from checks.harness.curating import command
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number

with staged("--labs", 1) as mesh, ThreadPoolExecutor(1 if "control" in sys.argv else 2) as pool:
    doubled = 0
    for first in range(100, 1100, 100):
        (file := mesh.folder / f"run{first}.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in range(first, first + 40)))
        sending = []
        for rows in (30, 31):
            lines = "".join(f"{scan}\t{peptide_number(scan)}\n" for scan in range(first, first + rows))
            (table := mesh.folder / f"{rows}.tsv").write_text("scan\tpeptide\n" + lines)
            sending.append(pool.submit(command, mesh, "deposit", file, "--identifications", table, "--prefiltered"))
        doubled += sum(it.result() for it in sending) == 2
    print(f"{doubled} of 10 runs were saved twice")
sys.exit(bool(doubled))
