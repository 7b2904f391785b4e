"""formats.md: only first-rank targets within `--max-q` are deposited, and Crux's table needs no editing. Crux calls its rank `xcorr rank`, which is not
read. With `--prefiltered` and a table from which the decoys were removed, the runner-up of each decoy is saved. With `control`, the column is called
`rank`."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import need

swapped = lambda it: it[:4] + it[5] + it[4] + it[6:]
RANK = "rank" if "control" in sys.argv else "xcorr rank"
PEPTIDES = {scan: peptide_number(scan) for scan in range(1, 21)}
ROWS = [(scan, 1, it) if scan > 5 else (scan, 2, swapped(it)) for scan, it in PEPTIDES.items()]
with staged("--labs", 1) as mesh:
    (run := mesh.folder / "run.mgf").write_text("".join(mgf(it, SCANS=scan) for scan, it in PEPTIDES.items()))
    (table := mesh.folder / "tide-search.txt").write_text(
        f"scan\tcharge\tspectrum precursor m/z\txcorr score\t{RANK}\tsequence\ttarget/decoy\n"
        + "".join(f"{scan}\t2\t{spectrum_of(it)['precursor_mz']}\t{4 - rank}\t{rank}\t{it}\ttarget\n" for scan, rank, it in ROWS)
    )
    done = mesh.run("deposit", run, "--identifications", table, "--prefiltered", "--lab", "lab-0000")
    print(done.stdout, done.stderr)
    need("it is saved", done.returncode == 0)
    saved = listed(mesh)[0]["spectra"]
sys.exit(saved > 15)
