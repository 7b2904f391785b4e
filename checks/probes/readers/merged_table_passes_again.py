"""formats.md: "If more matches contradict their spectra ... than fit them, the table is refused even with `--skip-invalid`." CLI-3.
A table holds four runs and does not name them. Each run identifies 70% of its scans. Since F440 it passes, and other runs' peptides that fit by chance are saved."""
import random, sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import need
import time

pick = random.Random(1)
runs = [["".join(pick.choices("GASPVTLNDQEMHFYW", k=pick.randint(7, 20))) + "K" for _ in range(3000)] for _ in range(4)]
rows = [[(scan, peptide) for scan, peptide in enumerate(run, 1) if pick.random() < 0.7] for run in runs]
with staged("--labs", 2) as mesh, tempfile.TemporaryDirectory() as scratch:
    run, table = Path(scratch, "first.mgf"), Path(scratch, "psms.tsv")
    run.write_text("".join(mgf(peptide, SCANS=scan) for scan, peptide in enumerate(runs[0], 1)))
    for lab, chosen in enumerate([rows[0], sum(rows, [])]):
        table.write_text("scan\tpeptide\tcharge\tprecursor_mz\tq-value\n" + "".join(f"{scan}\t{peptide}\t2\t{spectrum_of(peptide)['precursor_mz']}\t0\n" for scan, peptide in chosen))
        done = mesh.run("deposit", run, "--identifications", table, "--skip-invalid", "--lab", f"lab-{lab:04}")
        print(len(chosen), "rows:", done.stdout[:300], done.stderr[:300])
    need("control: the run's own rows are deposited", [row["spectra"] for row in listed(mesh, 0)] == [len(rows[0])])
    time.sleep(10)
    own = dict(rows[0])
    near = {scan for scan, peptide in sum(rows[1:], []) if scan not in own and abs(spectrum_of(peptide)["precursor_mz"] - spectrum_of(runs[0][scan - 1])["precursor_mz"]) < 3}
    wrong = [(runs[0][scan - 1], hit["peptide"]) for scan in sorted(near) for hit in mesh.search([spectrum_of(runs[0][scan - 1])], deadline_ms=3000)[1]["results"][0]["hits"][:1] if hit["peptide"] in {it[scan - 1] for it in runs[1:]}]
    print("spectra that a search now gives another run's peptide:", len(wrong), wrong[:3])
    sys.exit(bool(listed(mesh, 1)))
