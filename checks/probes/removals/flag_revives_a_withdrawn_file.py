"""REMOVE-3, withdrawal.md: "the same file is refused with 409. To deposit the same spectra again ... change the file". A library is deposited and withdrawn.
Later `deposit *.mgf` refuses another file, and advises `--fixed-modification`. The curator adds that flag, which changes no entry of the withdrawn file. That
very file is published again, unasked, and a live one is doubled. With `control`, the command is repeated without the flag."""
import contextlib
import sys
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import entry, library, peptide_number
from checks.harness.users import await_count, hits_of, listed
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh, contextlib.chdir(mesh.folder):
    at_lab = lambda *words: mesh.run(*words, "--lab", "lab-0000")
    Path("patient.mgf").write_text(library(range(10)))
    Path("standard.mgf").write_text(library(range(10, 20)))
    need("both are saved", at_lab("deposit", "patient.mgf", "standard.mgf").returncode == 0)
    need("the first is withdrawn", at_lab("withdraw", 1, "--yes").returncode == 0)
    until("its hits stop", lambda: not hits_of(mesh, peptide_number(0)))
    Path("new.mgf").write_bytes(entry("YICENQDSISSK", 722.3247))
    command = ["deposit", "new.mgf", "patient.mgf", "standard.mgf"]
    said = at_lab(*command).stderr
    need("the flag is advised, and the withdrawn file is refused", "--fixed-modification" in said and "withdrawn" in said)
    done = at_lab(*command, *([] if "control" in sys.argv else ["--fixed-modification", "Carbamidomethyl@C"]))
    print("exit", done.returncode, done.stdout, done.stderr)
    await_count(mesh, "lab-0000", len(listed(mesh)))
    print("the withdrawn spectrum's hits:", hits := hits_of(mesh, peptide_number(0)))
sys.exit(bool(hits))
