"""formats.md: "Matches of the first rank that pass the q-value cut become entries". If a table has `Peptide` and also a `Modified Peptide`
that is blank for unmodified ones, as in FragPipe's, but no `Assigned Modifications`, all those matches are dropped without a word."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import await_count, hits_of
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    def is_lost(number, plain, cell):
        run, table = mesh.folder / "run.mgf", mesh.folder / "run.tsv"
        run.write_text(mgf("ALMDEFGHK", SCANS=1, PEPMASS=spectrum_of("ALMDEFGHK")["precursor_mz"] + 15.9949 / 2) + mgf(plain, SCANS=2))
        table.write_text(f"Scan\tPeptide\tModified Peptide\tCharge\tQvalue\n1\tALMDEFGHK\tALM[147]DEFGHK\t2\t0\n2\t{plain}\t{cell}\t2\t0\n")
        print((done := mesh.run("deposit", run, "--identifications", table, "--lab", "lab-0000")).returncode, done.stdout, done.stderr)
        if done.returncode:
            return False
        await_count(mesh, "lab-0000", number)
        return not hits_of(mesh, plain)

    need("control: with the cell filled", not is_lost(1, "LVNELTEFAK", "LVNELTEFAK"))
    sys.exit(is_lost(2, "AEFVEVTK", ""))
