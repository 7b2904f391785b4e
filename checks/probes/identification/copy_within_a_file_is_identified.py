"""identifying.md: "A q-value of 0.01 takes at least 100 matches".

A merged file has a run of 70 matches twice. The copy adds no evidence, so the command must refuse the file or identify nothing.
`control`: the copy is left out.
"""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import conclude, only, table, written

with staged("--labs", 1) as mesh:
    need("the library is saved", mesh.deposit(0, library(range(70)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    run = written(mesh.folder / "merged.mgf", [mgf(peptide_number(it), TITLE=f"scan={it}") for it in range(70)] * (1 if "control" in sys.argv else 2))
    done = mesh.run("identify", run, "-o", out := mesh.folder / "out", "--deadline-ms", 10000, "--require-complete")
    is_refused = done.returncode == 1 and "twice" in done.stderr
    need(f"identify runs: {done.stderr[-300:]}", done.returncode == 0 or is_refused)
    identified = [] if is_refused else only("identified", table(out / "psms.tsv"))
conclude(identified and f"{len(identified)} spectra are identified")
