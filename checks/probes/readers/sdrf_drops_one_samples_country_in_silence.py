"""CTX-6. context.md: if a place is unclear, "the deposit gets no country, and you get a warning".

A run has two samples, from `Kenya: Kisumu` and from `Georgia, Tbilisi` (or `UG, Gulu`). Its context says only Kenya, with no warning, so a filter for
the other country misses it. With `control`, a colon follows the second country."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import until

CONTROL = "control" in sys.argv


def context_of(mesh, nth, sheet):
    """What run{nth}.mgf gets, and whether the curator is told of anything."""
    (mesh.folder / "sdrf.tsv").write_text(sheet)
    (file := mesh.folder / f"run{nth}.mgf").write_text(library([nth]))
    done = mesh.run("deposit", file, "--sdrf", mesh.folder / "sdrf.tsv", "--lab", "lab-0000")
    context = {} if done.returncode else until("it is listed", lambda: listed(mesh))[-1].get("context", {})
    print(repr(sheet.split("\n", 1)[1]), "gives", context, done.stderr)
    return context, done.returncode != 0 or "warning" in done.stdout + done.stderr


with staged("--labs", 1) as mesh:
    faults = []
    for nth, place in enumerate(["Georgia, Tbilisi", "UG, Gulu"]):
        samples = "".join(f"{it}\trun{nth}.raw\n" for it in ("Kenya: Kisumu", place.replace(",", ":") if CONTROL else place))
        context, is_told = context_of(mesh, nth, "characteristics[geographic location]\tcomment[data file]\n" + samples)
        faults.append("|" not in context.get("country", "") and not is_told)
sys.exit(any(faults))
