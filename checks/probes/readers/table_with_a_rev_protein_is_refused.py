"""FILE-8, and formats.md: a peptide that a target shares is a target. Three rows have the accession P03366 and the name `Reverse_transcriptase`: the table is
refused. Three rows are shared by a decoy and a target with a numeric accession: they are dropped as decoys. With `control`, the names are plainer."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed

CELLS = ["P03366\tPol", "DECOY_P123;P456\tPol"] if "control" in sys.argv else ["P03366\tReverse_transcriptase", "DECOY_123;456\tPol"]
with staged("--labs", 1) as mesh:
    for nth, cells in enumerate(CELLS):
        peptides = {scan: peptide_number(100 * nth + scan) for scan in range(1, 21)}
        (run := mesh.folder / f"run{nth}.mgf").write_text("".join(mgf(peptide, SCANS=scan) for scan, peptide in peptides.items()))
        rows = "".join(f"{scan}\t{peptide}\t0.001\t" + (cells if scan > 17 else "P9\tGag") + "\n" for scan, peptide in peptides.items())
        (table := mesh.folder / "run.tsv").write_text("scan\tpeptide\tq-value\tprotein\tprotein name\n" + rows)
        done = mesh.run("deposit", run, "--identifications", table, "--lab", "lab-0000")
        print(done.stdout, done.stderr)
    saved = [row["spectra"] for row in listed(mesh)]
sys.exit(saved != [20, 20])
