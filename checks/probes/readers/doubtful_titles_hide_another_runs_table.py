"""formats.md: "If more matches contradict their spectra ... than fit them, the table is refused even with `--skip-invalid`."
Not if the titles end in a doubtful number, as `well17.1.1` does. A row that finds its exact title with another precursor then counts as in doubt, and the chance fits are saved."""
import random, sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import need


def peptides(seed):
    pick = random.Random(seed)
    return ["".join(pick.choices("GASPVTLNDQEMHFYW", k=pick.randint(6, 24))) + "K" for _ in range(1500)]


with staged("--labs", 2) as mesh, tempfile.TemporaryDirectory() as scratch:
    run, table = Path(scratch, "tuesday.mgf"), Path(scratch, "monday.tsv")
    for lab, title in enumerate(["well{}", "well{}.1.1"]):
        run.write_text("".join(mgf(peptide, TITLE=title.format(place)) for place, peptide in enumerate(peptides(1))))
        table.write_text("title\tpeptide\tprecursor_mz\tq-value\n" + "".join(f"{title.format(place)}\t{peptide}\t{spectrum_of(peptide)['precursor_mz']}\t0\n" for place, peptide in enumerate(peptides(2))))
        done = mesh.run("deposit", run, "--identifications", table, "--skip-invalid", "--lab", f"lab-{lab:04}")
        print(done.stdout[:500], done.stderr[:500])
    need("control: with plain titles it is refused", not listed(mesh, 0))
    sys.exit(bool(listed(mesh, 1)))
