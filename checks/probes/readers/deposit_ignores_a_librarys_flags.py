"""api.md: "A flag that cannot be obeyed is an error." formats.md: decoys are never deposited. `deposit LIBRARY` accepts `--max-q` and `--column`, and
ignores them. Of a table of fragments with 30 precursors, 10 have a QValue of 0.04 and 10 are marked in `Reverse`. With `--max-q 0.001 --column
decoy=Reverse` all 30 are published, with exit 0 and no word. It passes if the flags are obeyed or refused. With `control`, the same flags meet a run and
its table."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import listed

ROWS = [(n + 1, peptide_number(n), 0.04 if n % 3 == 1 else 0.0001, int(n % 3 == 2)) for n in range(30)]
with staged("--labs", 1) as mesh:
    (library := mesh.folder / "library.tsv").write_text(
        "PrecursorMz\tProductMz\tLibraryIntensity\tModifiedPeptide\tPrecursorCharge\tQValue\tReverse\n"
        + "".join(
            f"{it['precursor_mz']}\t{mz}\t{height}\t{peptide}\t2\t{q}\t{decoy}\n"
            for _, peptide, q, decoy in ROWS
            for it in [spectrum_of(peptide)]
            for mz, height in zip(it["mz"], it["intensity"])
        )
    )
    (run := mesh.folder / "run.mgf").write_text("".join(mgf(peptide, SCANS=scan) for scan, peptide, *_ in ROWS))
    (table := mesh.folder / "run.tsv").write_text("scan\tpeptide\tQValue\tReverse\n" + "".join("\t".join(map(str, row)) + "\n" for row in ROWS))
    done = mesh.run(
        "deposit",
        *([run, "--identifications", table] if "control" in sys.argv else [library]),
        "--max-q",
        0.001,
        "--column",
        "decoy=Reverse",
        "--lab",
        "lab-0000",
    )
    print(done.stdout, done.stderr)
    saved = sum(row["spectra"] for row in listed(mesh))
sys.exit(saved > 10)
