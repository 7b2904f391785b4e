"""UPGRADE-4: a lost deposit of 0.3.0 is restored from its file.

A library with a decoy that 0.3.0 kept was deposited with `--fixed-modification`. After the upgrade and a lost disk, the same command gets 409 and the
lab stays damaged. So it is with `--preset massive-kb` and R12's case. While the deposit is held, the same command fails with "read with other flags",
which is untrue. With `control`, there is no flag."""
import os
import shutil
import sys

from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import need, until, within

CONTROL = "control" in sys.argv
need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
HEAD = "PrecursorMz\tProductMz\tLibraryIntensity\tModifiedPeptide\tPrecursorCharge"


def rows(number, more=""):
    it = spectrum_of(peptide := peptide_number(number))
    return "".join(f"{it['precursor_mz']}\t{mz}\t5\t{peptide}\t2{more}\n" for mz in it["mz"])


TABLE = f"{HEAD}\tProteinIds\n" + rows(1, "\tP1") + rows(2, "\trev_P1")
FLAGS = [] if CONTROL else ["--fixed-modification", "Carbamidomethyl@C"]
with staged("--labs", 1, binary=OLD) as mesh:
    (file := mesh.folder / "library.tsv").write_text(TABLE)
    words = ["deposit", file, *FLAGS, "--lab", "lab-0000", "--mesh", mesh.folder]
    need("0.3.0 saves both entries", run(*words, binary=OLD).returncode == 0 and listed(mesh)[0]["spectra"] == 2)
    [lab] = mesh.nodes("lab")
    stop(mesh, lab)
    shutil.rmtree(lab["data_dir"])
    lab["argv"][0] = BINARY
    start(mesh, lab)
    until("the lab misses it", lambda: any("restore" in row for row in listed(mesh)))
    done = run(*words)
    print(done.stdout, done.stderr)
    sys.exit(not within(3, lambda: [(row["deposit"], row["spectra"], "restore" in row) for row in listed(mesh)] == [(1, 2, False)]))
