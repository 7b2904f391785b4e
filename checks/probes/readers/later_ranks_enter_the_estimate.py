"""FILE-8: only first-rank matches count. In a PIN whose ScanNr counts its rows, later ranks enter the estimate of q-values.

With `control`, ScanNr is the scan."""
import sys

from checks.harness.machine import real_data
from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

DATA = real_data()


def counted(rows: list[list]) -> list[list]:
    """As psm_utils writes a PIN: the engine's SpecId, and a counter as ScanNr."""
    return rows if "control" in sys.argv else [rows[0], *([*row[:2], nth, *row[3:]] for nth, row in enumerate(rows[1:]))]


with staged("--labs", 1) as mesh:
    rows = counted([line.split("\t") for line in (DATA / "identifications/yeast_hcd.comet.pin").read_text().splitlines()])
    (pin := mesh.folder / "yeast.pin").write_text("".join("\t".join(map(str, row)) + "\n" for row in rows))
    done = mesh.run("deposit", DATA / "queries/yeast_hcd.mzML", "--identifications", pin, "--max-q", "0.03",
                    "--fixed-modification", "Carbamidomethyl@C", "--lab", "lab-0000")
    need("the real run is saved", done.returncode == 0)
    print("Comet's real matches, 46 wanted:", real := listed(mesh)[0]["spectra"])

    # 150 good matches with two isomers each at later ranks, 3 decoys, and 10 poor targets at q = 0.025.
    peptides = [peptide_number(number) for number in range(1000, 1163)]
    rows = [["SpecId", "Label", "ScanNr", "Xcorr", "Peptide", "Proteins"]]
    for scan, it in enumerate(peptides, 1):
        is_decoy = 150 < scan <= 153
        ranked = [it, it[1] + it[0] + it[2:], it[2] + it[:2] + it[3:]] if scan <= 150 else [it]
        score = 5 if scan <= 150 else 2 if is_decoy else 1
        rows += [[f"run_{scan}_2_{rank}", -1 if is_decoy else 1, scan, score - rank / 10, f"-.{each}.-", "DECOY_P1" if is_decoy else "P1"]
                 for rank, each in enumerate(ranked, 1)]
    need("the made-up run is saved", is_saved(mesh, run_of(peptides), counted(rows)))
    print("saved although they fail --max-q:", poor := [it for it in peptides[153:] if saved_as(mesh, it)])
sys.exit(real != 46 or bool(poor))
