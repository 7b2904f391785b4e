""""A flag that cannot be obeyed is an error." context.md: "Flags overrule the file, and `--disease ""` keeps that column at the lab."

A run with a disease is deposited anew with `--replace --disease ""`. The new deposit must not have the disease, or the command must warn or fail.
With `control` the command also repeats `--tissue`."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peak_lines, peptide_number, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    run, table, peptides = mesh.folder / "run.mgf", mesh.folder / "psm.tsv", [peptide_number(nth) for nth in range(1, 11)]
    weak = mgf(peptides[-1], TITLE="run.10.10.2", SCANS=10).replace(
        peak_lines(spectrum_of(peptides[-1])), "111.5 10\n222.6 20\n333.7 5\n"
    )  # It lacks its ions.
    run.write_text("".join(mgf(peptide, TITLE=f"run.{scan}.{scan}.2", SCANS=scan) for scan, peptide in enumerate(peptides[:-1], 1)) + weak)
    table.write_text("scan\tpeptide\tcharge\n" + "".join(f"{scan}\t{peptide}\t2\n" for scan, peptide in enumerate(peptides, 1)))

    def deposit(*flags):
        return mesh.run("deposit", run, "--identifications", table, "--prefiltered", "--lab", "lab-0000", *flags)

    first = deposit("--disease", "Ebola", "--tissue", "plasma")
    need(first.stderr, first.returncode == 0)
    done = deposit("--skip-ion-check", "--replace", "--disease", "", *["--tissue", "plasma"] * ("control" in sys.argv))
    rows = listed(mesh)
    need("a replacement or a failure", done.returncode or len(rows) == 2)
    print(f"exit {done.returncode}: {done.stdout}{done.stderr}the new deposit has {rows[-1].get('context')}")
sys.exit(done.returncode == 0 and "warning" not in done.stdout + done.stderr and "disease" in rows[-1].get("context", {}))
