"""README: `identify` "says which to believe".

A swab has 25 spectra whose peptide a lab holds, and 1,000 others. Two of those are isomers of a library's peptide, with SL or LS for its VT.
They are the ones that seed 203 of the example `error_rates` came upon. At most 2% of the confident matches may be wrong. `control`: the two are left out.
"""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import conclude, identify, only, right_and_wrong, table, written

ISOMERS = {"VTLELPLR": "LSLELPLR", "VTTATDLK": "SLTATDLK"}
held = [*map(peptide_number, range(1000)), *ISOMERS]
measured = [*held[:25], *map(peptide_number, range(1000, 1998)), *([] if "control" in sys.argv else ISOMERS.values())]
with staged("--labs", 1) as mesh:
    need("the library is saved", mesh.deposit(0, "".join(mgf(it, SEQ=it) for it in held).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    swab = written(mesh.folder / "swab.mgf", (mgf(it, TITLE=f"swab|{it}") for it in measured))
    identify(mesh, out := mesh.folder / "out", swab, "--deadline-ms", 10000, "--require-complete")
    right, wrong = right_and_wrong(only("confident", table(out / "psms.tsv")))
need("the true matches are confident", right >= 15)
conclude(wrong > 0.02 * (right + wrong) and f"{wrong} of {right + wrong} confident matches are wrong")
