"""A repeated deposit says what was left out (F612), and `--skip-invalid` lists the faulty entries.

0.3.0 deposits a MassIVE-KB library with `--preset massive-kb --skip-invalid`. It has two faulty entries and no decoy. After the upgrade, the same command
says `skipped: 0`, lists no problem, and says "1 decoys were left out". With `control`, the library names TMT6plex, so both releases read it alike."""
import json
import os
import sys

from checks.harness.launcher import run
from checks.harness.machine import BINARY, ROOT
from checks.harness.scene import staged, upgrade_stopped
from checks.harness.spectra import peak_lines, peptide_number, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import need, until

need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
CASE = ROOT / "testdata/file-cases/massive-kb-tmt-on-first-serine" / ("twin.sptxt" if "control" in sys.argv else "library.sptxt")


def entry(number, precursor=None):
    it = spectrum_of(peptide := peptide_number(number))
    return f"Name: {peptide}/2\nComment: Parent={precursor or it['precursor_mz']} Mods=0\nNum peaks: 20\n{peak_lines(it)}\n"


with staged("--labs", 1, binary=OLD) as mesh:
    (file := mesh.folder / "kb.sptxt").write_text(CASE.read_text() + "\n" + entry(1, 999) + entry(2) + entry(3, 999))

    def receipt(binary):
        done = run("deposit", file, "--preset", "massive-kb", "--skip-invalid", "--json", "--lab", "lab-0000", "--mesh", mesh.folder, binary=binary)
        need(done.stderr, done.returncode == 0)
        said = json.loads(done.stdout.splitlines()[-1])
        print(binary, counts := {key: said[key] for key in ("deposit", "spectra", "decoys", "skipped")})
        return counts

    need("0.3.0 skips two", (first := receipt(OLD))["skipped"] == 2)
    upgrade_stopped(mesh)
    until("the lab is back", lambda: listed(mesh))
    sys.exit(receipt(BINARY) != first)
