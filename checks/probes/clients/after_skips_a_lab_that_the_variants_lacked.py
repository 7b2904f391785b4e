"""searching.md: "If a lab was missing from any batch, `--after` searches all that lab's deposits again." The budget ends between the two searches of
`identify --variants`, so the lab is missing from every batch of the second. The next run, with `--after summary.json`, goes by the first search's coverage
alone. It skips that lab's deposits, says `complete` twice, and the variants are never found. With `control`, the budget lasts."""
import json
import sys
import tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.variants_kit import confident_variants, mutant, proteins_of

held = [peptide_number(number) for number in range(20)]
with staged("--labs", 2, "--guarded") as mesh, tempfile.TemporaryDirectory() as scratch:
    (fasta := Path(scratch, "known.fasta")).write_text(proteins_of(held))
    (run := Path(scratch, "run.mgf")).write_text("".join(mgf(mutant(it), TITLE=it) for it in held))
    need("the library is saved", mesh.deposit(0, library(range(20)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    set_budget = lambda spectra: need("the budget is set", mesh.run("policy", "budget", spectra, "--lab", "lab-0000").returncode == 0)

    def variants(name, *flags):
        done = mesh.run("identify", run, "--variants", "--fasta", fasta, "-o", out := Path(scratch, name), *flags)
        if done.returncode == 1:
            return print(done.stderr) or (set(), None)
        found = set(confident_variants(out))
        summary = json.loads((out / "summary.json").read_text())
        print(
            f"{name}: exit {done.returncode}, {len(found)} variants; the first search is {summary['status']}, and the second lacks",
            lacks := summary["variants"]["coverage"]["missing"],
        )
        return found, lacks

    need("there are variants", len(expected := variants("another researcher", "--researcher", "researcher-0001")[0]) > 10)
    set_budget(1000 if "control" in sys.argv else 2 * len(held))
    first, lacks = variants("monday")
    need("the budget ends in the second search", "control" in sys.argv or lacks == {"lab-0000": "declined"})
    set_budget(1000)
    second, _ = variants("tuesday", "--after", Path(scratch, "monday", "summary.json"))
sys.exit(first | second != expected)
