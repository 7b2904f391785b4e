"""CTX-6, and context.md: --whole-sdrf uses all rows; one sample's value must not pass for a pool's.

An SDRF row with a blank data file is dropped in silence, so a pool with a patient is published as healthy."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library

CONTROL = "control" in sys.argv
with staged("--labs", 1) as mesh:
    faults = []
    for nth, flags in enumerate([[], ["--whole-sdrf"]]):
        second = f"run{nth}.raw" if CONTROL else ""
        (sheet := mesh.folder / "sdrf.tsv").write_text("source name\tcharacteristics[disease]\tcomment[label]\tcomment[data file]\n"
                                                       f"s1\tnormal\tTMT126\trun{nth}.raw\ns2\tCOVID-19\tTMT127\t{second}\n")
        (file := mesh.folder / f"run{nth}.mgf").write_text(library([nth]))
        done = mesh.run("deposit", file, "--sdrf", sheet, *flags, "--lab", "lab-0000")
        print(flags, said := done.stdout + done.stderr)
        faults.append(done.returncode == 0 and "warning" not in said and "COVID-19" not in said)
sys.exit(any(faults))
