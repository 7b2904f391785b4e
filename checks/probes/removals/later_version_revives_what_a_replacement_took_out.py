"""HA2. copies.md: a file that "has a scan of withdrawn or retired deposit N" is asked about, and "`--replace=N` withdraws N for good".

A library has a patient's scans. Its curator replaces it with a clean version, and does not withdraw it first. The next version has those scans again,
and is sent with `--replace=2`. The lab must ask. With `control` the curator had withdrawn the first version."""
import sys

from checks.harness.curating import command
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.verdict import need

LIBRARY, PATIENT = range(50), range(100, 150)

with staged("--labs", 1) as mesh:
    def deposit(numbers, *flags):
        (file := mesh.folder / "library.mgf").write_text(library(numbers))
        return command(mesh, "deposit", file, *flags)

    need("the first version", deposit([*LIBRARY, *PATIENT]))
    need("its withdrawal", "control" not in sys.argv or command(mesh, "withdraw", 1, "--yes"))
    need("the clean version", deposit(LIBRARY, "--replace=1"))
    is_back = deposit([*LIBRARY, *PATIENT, 99], "--replace=2")
    need("a next version is taken", is_back or deposit([*LIBRARY, 99], "--replace=2"))
sys.exit(bool(is_back))
