"""CTX-6. context.md: "Where sets share channels, the tag in `modification parameters` decides."

With `NT=TMTpro16plex;AC=UNIMOD:2016`, the label is TMT10plex, with no warning. With `control`, the name is `TMTpro`."""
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
    samples = "".join(f"TMT{channel}\tNT=TMTpro{'' if CONTROL else '16plex'};AC=UNIMOD:2016\trun0.raw\n" for channel in ("126", "127N"))
    context, _ = context_of(mesh, 0, "comment[label]\tcomment[modification parameters]\tcomment[data file]\n" + samples)
sys.exit(context.get("label") == "TMT10plex")
