"""promises.md: an answer covers every healthy lab. A deposit's USIs may have 1,024 bytes.
An idle lab with USIs of 900 bytes is `overloaded` in every try at a batch of 200 spectra with `k` = 100. With `control`, they have 200 bytes."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

PEPTIDE, RUN = "LVNELTEFAK", "r" * (170 if "control" in sys.argv else 870)
with staged("--labs", 1) as mesh:
    entries = (mgf(PEPTIDE, SEQ=PEPTIDE, USI=f"mzspec:PXD000001:{RUN}:scan:{scan}") for scan in range(100))
    need("the library is saved", mesh.deposit(0, "".join(entries).encode()) == 201)
    await_count(mesh, "lab-0000", 1)

    def missing(count):
        status, answer = mesh.search([spectrum_of(PEPTIDE)] * count, k=100, distinct="spectrum", deadline_ms=20000)
        need(f"the gateway answers: {status}", status == 200)
        return answer["coverage"]["missing"]

    need("the lab answers a small batch", not missing(1))
    print("missing:", tries := [missing(200) for _ in range(3)])
sys.exit(all(tries))
