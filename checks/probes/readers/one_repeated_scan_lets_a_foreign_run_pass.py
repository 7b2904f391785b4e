"""CLI-3: each passing match goes on its own spectrum. A table mixes in 101 rows of another run, of which one has the right mass by chance.
The run's file has a single scan number twice, with distant precursors, or has not. No foreign row may be saved."""
import random, sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import await_count, listed
from checks.harness.verdict import need

pick = random.Random(1)
own, other = [[*enumerate(("".join(pick.choices("GASPVTLNDQEMHFYW", k=pick.randint(7, 20))) + "K" for _ in range(count)), 1)] for count in (200, 100)]
unidentified, by_chance = (201, "LVNELTEFAK"), (201, "AFETLENVLK")
with staged("--labs", 1) as mesh:
    def takes_a_foreign_row(spectra):
        run, table = mesh.folder / "run.mgf", mesh.folder / "psms.tsv"
        run.write_text("".join(mgf(it, SCANS=scan) for scan, it in [*spectra, unidentified]))
        table.write_text("scan\tpeptide\tprecursor_mz\tq-value\n" + "".join(f"{scan}\t{it}\t{spectrum_of(it)['precursor_mz']}\t0\n" for scan, it in [*spectra, *other, by_chance]))
        done = mesh.run("deposit", run, "--identifications", table, "--skip-invalid", "--lab", "lab-0000")
        print(done.returncode, done.stderr[:120])
        if done.returncode:
            return False
        await_count(mesh, "lab-0000", len(listed(mesh)))
        hits = mesh.search([spectrum_of(unidentified[1])], deadline_ms=5000)[1]["results"][0]["hits"]
        print("saved", listed(mesh)[-1]["spectra"], "of its own", len(spectra))
        return by_chance[1] in [hit["peptide"] for hit in hits] or listed(mesh)[-1]["spectra"] != len(spectra)

    need("control: without the repeated scan none is saved", not takes_a_foreign_row(own))
    sys.exit(takes_a_foreign_row([*own, (1, "W" * 22 + "K")]))
