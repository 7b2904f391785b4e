"""CTX-6, SAVE-10, and context.md: a deposit does not get a field that the SDRF withholds.
If the sheet withholds all its fields, `deposit --replace --sdrf` gives the new deposit the old disease and country.
With `control`, the sheet still names an organism."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need
from checks.probes.kits.table_kit import run_of

ORGANISM = "human" if "control" in sys.argv else "not available"
PEPTIDES = [peptide_number(number) for number in range(3300, 3306)]
with staged("--labs", 1) as mesh:
    sheet, run, table = mesh.folder / "sdrf.tsv", mesh.folder / "run.mgf", mesh.folder / "psms.tsv"
    run.write_text(run_of(PEPTIDES))

    def deposit(matches, disease, country, *flags):
        table.write_text("scan\tpeptide\tq-value\n" + "".join(f"{scan}\t{it}\t0\n" for scan, it in enumerate(PEPTIDES[:matches], 1)))
        sheet.write_text("characteristics[organism]\tcharacteristics[disease]\tcharacteristics[country]\tcomment[data file]\n"
                         f"{ORGANISM}\t{disease}\t{country}\trun.raw\n")
        done = mesh.run("deposit", run, "--identifications", table, "--sdrf", sheet, *flags, "--lab", "lab-0000")
        print(done.stdout, done.stderr)
        need("it is saved", done.returncode == 0)

    deposit(6, "Ebola", "Uganda")
    deposit(5, "anonymized", "anonymized", "--replace=1")
    need("it is replaced", len(rows := listed(mesh)) == 2)
sys.exit("disease" in rows[1].get("context", {}))
