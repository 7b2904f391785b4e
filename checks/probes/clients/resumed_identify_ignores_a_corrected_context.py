"""context.md: with `where`, hits are exact over the deposits that match, and a correction is in force within 10 s. identifying.md: `uneven_coverage` is set
if "not all spectra of the run were searched against the same deposits". `identify --where origin=clinical --require-complete` runs out of budget, as the
guide foresees. The curator corrects the deposit to `synthetic`. The same command then finishes the run. It is `complete`, is not uneven, and has identified
"clinical" matches of that deposit. With `control` the deposit is withdrawn instead. With `patient` the run is resumed after 11 s."""
import csv
import json
import sys
import time

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh:
    at_lab = lambda *words: need(words, mesh.run(*words, "--lab", "lab-0000").returncode == 0)
    (standard := mesh.folder / "standard.mgf").write_text(library(range(600)))
    (run := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(n), TITLE=f"s{n}") for n in range(600)))
    at_lab("deposit", standard, "--origin", "clinical", "--disease", "COVID-19")
    at_lab("policy", "allow", "researcher-0000")
    at_lab("policy", "budget", 700)
    await_count(mesh, "lab-0000", 1)
    identify = lambda: mesh.run("identify", run, "-o", mesh.folder / "results", "--where", "origin=clinical", "--require-complete")
    need("the budget ends", identify().returncode == 3)
    at_lab("policy", "budget", 100000)
    at_lab(*(["withdraw", 1, "--yes"] if "control" in sys.argv else ["lab", "context", 1, "--origin", "synthetic", "--disease", ""]))
    until("the change is in force", lambda: not mesh.search([spectrum_of(peptide_number(0))], where={"origin": ["clinical"]})[1]["results"][0]["hits"])
    time.sleep(11 if "patient" in sys.argv else 1)
    print((done := identify()).stderr)
    need("the run ends", done.returncode == 0)
    summary = json.loads((mesh.folder / "results/summary.json").read_text())
    stale = [row["context"] for row in csv.DictReader(open(mesh.folder / "results/psms.tsv"), delimiter="\t") if row["identified"] == "true"]
    print(len(stale), set(stale), summary["status"], summary.get("uneven_coverage"))
sys.exit(bool(stale) and summary["status"] == "complete" and not summary.get("uneven_coverage"))
