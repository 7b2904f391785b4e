"""U115. A run of 20,000 matches is live. A table with 4,000 from its middle is saved unasked, although each entry is a duplicate.
With `control` the table has every fifth match."""
import sys

from checks.harness.curating import command
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    def send(scans, *flags):
        (table := mesh.folder / "run.tsv").write_text("run\tscan\tpeptide\n" + "".join(f"run\t{scan}\t{peptide_number(scan)}\n" for scan in scans))
        return command(mesh, "deposit", file, "--identifications", table, "--prefiltered", *flags)

    noise = "".join(f"{150.37 + 51.3 * nth:.2f} 30\n" for nth in range(20)) + "END IONS"
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan).replace("END IONS", noise) for scan in range(10000, 30000)))
    need("it is saved", send(range(10000, 30000)))
    is_doubled = send(range(10000, 30000, 5) if "control" in sys.argv else range(18000, 22000))
sys.exit(is_doubled)
