"""G23. deposits.md: "A deposit that was withdrawn or retired is replaced only if you give its number, as in `--replace=7`."

The administrator retires deposit 2, a replacement that was read with a wrong column. Afterwards its curator sends it with the right one, and gives
its number. That must get a receipt. With `control` it is not retired."""
import sys
import time

from checks.harness.curating import command, deposit
from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need

BEST = [peptide_number(number) for number in range(1, 41)]

with staged("--labs", 1) as mesh:
    def replace(column, number):
        flags = "--identifications", table, "--prefiltered", "--column", f"peptide={column}", f"--replace={number}"
        return command(mesh, "deposit", mesh.folder / "run.mgf", *flags)

    (table := mesh.folder / "run.tsv").write_text("scan\tBest\tSecond\n" + "".join(f"{n}\t{it}\t{it[1] + it[0] + it[2:]}\n" for n, it in enumerate(BEST, 1)))
    need("the run and its replacement", deposit(mesh, 20, "--disease", "Ebola") and replace("Second", 1))
    need("the retirement", "control" in sys.argv or mesh.run("admin", "retire", "lab-0000", 2, "--yes").returncode == 0)
    time.sleep(12 if "late" in sys.argv else 0)
    if not (is_saved := replace("Best", 2)):
        time.sleep(4)
        print("a repeat is saved:", replace("Best", 2))
sys.exit(not is_saved)
