"""CLI-3: `deposit --identifications` and `lab watch` "put each passing match on its own spectrum, or report a problem"; formats.md: the check of precursors "catches a file from another run".
With --skip-invalid it does not. The 99% of the matches that show the table to be another run's are left out, and those whose masses agree by chance are saved: a deposit of only wrong peptides.
`lab watch` does it by itself when a new run gets an old one's name before its search has ended, and `deposit` although the table names its own run."""
import random, sys, tempfile, time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import answering, await_count, listed, start_watch
from checks.harness.verdict import need, until


def peptides(seed):
    pick = random.Random(seed)
    return ["".join(pick.choices("GASPVTLNDQEMHFYW", k=pick.randint(6, 24))) + "K" for _ in range(5000)]


run = lambda peptides: "".join(mgf(peptide, SCANS=scan) for scan, peptide in enumerate(peptides, 1))
table = lambda name, peptides: "filename\tscan\tpeptide\tcharge\tprecursor_mz\tq-value\n" + "".join(
    f"{name}\t{scan}\t{peptide}\t2\t{spectrum_of(peptide)['precursor_mz']}\t0.001\n" for scan, peptide in enumerate(peptides, 1))
monday, tuesday = peptides(1), peptides(2)

with staged("--labs", 3) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    def wrong_entries(lab):
        """Tuesday's spectra that the lab holds, peak for peak, under another peptide."""
        await_count(mesh, f"lab-{lab:04}", len(listed(mesh, lab)))
        wrong = []
        for first in range(0, len(tuesday), 200):
            batch = tuesday[first:first + 200]
            results = mesh.search([spectrum_of(it) for it in batch], labs=[f"lab-{lab:04}"], min_score=0.9999, deadline_ms=10000)[1]["results"]
            wrong += [(true, hit["peptide"]) for true, result in zip(batch, results) for hit in result["hits"] if hit["peptide"] != true]
        print(f"lab {lab} has", [(row["name"], row["spectra"]) for row in listed(mesh, lab)], f"with {len(wrong)} wrong entries, such as {wrong[:1]}")
        return wrong

    (folder := Path(scratch, "runs")).mkdir()
    log = Path(scratch, "log")
    (folder / "qc.mgf").write_text(run(monday))
    (folder / "qc.tsv").write_text(table("qc.mgf", monday))
    start_watch(mesh, folder, log, "--settle", 1, "--skip-invalid")
    until("Monday's run is deposited", lambda: listed(mesh))
    (folder / "qc.mgf").write_text(run(tuesday))
    time.sleep(10)  # The search engine is at work.
    (folder / "qc.tsv").write_text(table("qc.mgf", tuesday))
    need("Tuesday's run is deposited", answering(40, lambda: listed(mesh)[-1]["spectra"] == 5000 and len(listed(mesh)) > 1, folder / "qc.mgf"))

    Path(scratch, "tuesday.mgf").write_text(run(tuesday))
    Path(scratch, "monday.tsv").write_text(table("monday.mgf", monday))
    deposit = lambda lab, *flags: mesh.run("deposit", Path(scratch, "tuesday.mgf"), "--identifications", Path(scratch, "monday.tsv"), "--lab", lab, *flags)
    print("deposit --skip-invalid exits with", deposit("lab-0001", "--skip-invalid").returncode)
    need("control: without --skip-invalid it is refused", deposit("lab-0002").returncode == 1 and not listed(mesh, 2))
    sys.exit(any([wrong_entries(0), wrong_entries(1)]))
