"""searching.md: "If the directory has lost records that the earlier search counted, ... `--after` names those labs and searches all their deposits."
`identify --variants --after` prints that very warning, but its second search keeps the old counts. It skips the deposit that got a lost number, finds no
variant, and says `complete`. With `control`, nothing is restored, so that deposit gets a new number."""
import json
import shutil
import sys
import tempfile
from pathlib import Path

from checks.harness.folders import copy_folder
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.variants_kit import confident_variants, mutant, proteins_of

held = [peptide_number(number) for number in range(20)]
with tempfile.TemporaryDirectory() as scratch:
    folder, backup, run, fasta, earlier = (Path(scratch, name) for name in ("mesh", "backup", "run.mgf", "known.fasta", "earlier.json"))
    fasta.write_text(proteins_of(held))
    run.write_text("".join(mgf(mutant(it), TITLE=it) for it in held))
    folder.mkdir()

    def deposit(numbers, count):
        need("a deposit is saved", mesh.deposit(0, library(numbers).encode()) == 201)
        await_count(mesh, "lab-0000", count)

    def variants(name, *flags):
        done = mesh.run("identify", run, "--variants", "--fasta", fasta, "-o", out := Path(scratch, name), *flags)
        if done.returncode:
            return print(done.stderr)
        count = len(confident_variants(out))
        status = json.loads((out / "summary.json").read_text())["variants"]["status"]
        print(f"{name}: {count} confident variants, {status}", *(line for line in done.stderr.splitlines() if "--after" in line))
        return count

    with staged("--labs", 1, folder=folder) as mesh:
        deposit([100], 1)
    copy_folder(folder, backup)
    with staged(folder=folder) as mesh:
        deposit([101], 2)
        need("the earlier search is complete", mesh.run("search", run, "-o", earlier, "--require-complete").returncode == 0)
    if "control" not in sys.argv:
        shutil.rmtree(folder)
        copy_folder(backup, folder)
    with staged(folder=folder) as mesh:
        deposit(range(20), 3 if "control" in sys.argv else 2)
        need("the new deposit has the variants' parents", (expected := variants("without --after") or 0) > 10)
        found = variants("with --after", "--after", earlier)
sys.exit(found != expected)
