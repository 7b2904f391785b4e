"""withdrawal.md: "Any upload that has one of the deposit's scans is refused with 409, whatever file, table or flags it comes with."

A library of 200 spectra is withdrawn. Twenty of them are merged with 200 new ones by a tool that writes m/z with three decimals. That file must get 409.
With `control` the tool keeps all four decimals.
"""
import re
import sys
import time

from checks.harness.curating import command, searched
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    def deposit(numbers, decimals=4):
        (file := mesh.folder / "library.mgf").write_text(re.sub(r"(?m)^[\d.]+(?= )", lambda mz: f"{float(mz[0]):.{decimals}f}", library(numbers)))
        return command(mesh, "deposit", file)

    need("the library is saved", deposit(range(1, 201)))
    need("it is withdrawn", command(mesh, "withdraw", 1, "--yes"))
    time.sleep(11)
    deposit([*range(1, 21), *range(1001, 1201)], 4 if "control" in sys.argv else 3)
    time.sleep(2)
    print("a withdrawn scan is searched in", found := searched(mesh))
    need("a rounded library of other scans is saved", deposit(range(2001, 2201), 3))
sys.exit(bool(found))
