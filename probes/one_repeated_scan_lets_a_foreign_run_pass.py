#!/usr/bin/env python3
"""formats.md: a table is refused "if three spectra have a match over 100 m/z from their precursor". One run's file has a single scan number
twice, with distant precursors. It then counts as merged, with a gap at every other scan, so no foreign row counts, and one of them is saved."""
import random, sys
sys.dont_write_bytecode = True
from client_kit import await_count, mgf, need, spectrum_of
from scene import staged

pick = random.Random(1)
own, other = [[*enumerate(("".join(pick.choices("GASPVTLNDQEMHFYW", k=pick.randint(7, 20))) + "K" for _ in range(count)), 1)] for count in (200, 100)]
unidentified, by_chance = (201, "LVNELTEFAK"), (201, "AFETLENVLK")
with staged("--labs", 1) as mesh:
    def is_saved(spectra):
        run, table = mesh.folder / "run.mgf", mesh.folder / "psms.tsv"
        run.write_text("".join(mgf(it, SCANS=scan) for scan, it in [*spectra, unidentified]))
        table.write_text("scan\tpeptide\tprecursor_mz\tq-value\n" + "".join(f"{scan}\t{it}\t{spectrum_of(it)['precursor_mz']}\t0\n" for scan, it in [*spectra, *other, by_chance]))
        done = mesh.run("deposit", run, "--identifications", table, "--skip-invalid", "--lab", "lab-0000")
        print(done.returncode, done.stderr[:120])
        return done.returncode == 0

    need("control: without the repeated scan the table is refused", not is_saved(own))
    if is_saved([*own, (1, "W" * 22 + "K")]):
        await_count(mesh, "lab-0000", 1)
        print("the spectrum of", unidentified[1], "is saved as", mesh.search([spectrum_of(unidentified[1])], deadline_ms=5000)[1]["results"][0]["hits"][0]["peptide"])
        sys.exit(1)
