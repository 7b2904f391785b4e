"""FILE-8: a PIN whose target ids are titles, and whose decoy ids are marked (`decoy_TITLE`), loses its decoys from the estimate of q-values.
With `control`, the decoys' ids are the bare titles."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed
from checks.probes.kits.table_kit import is_saved

MARK = "" if "control" in sys.argv else "decoy_"
PEPTIDES = [peptide_number(number) for number in range(1000, 1400)]
TITLES = [f"HeLa_200_2_{scan}" for scan in range(1, 401)]
# 200 good targets, and then 100 targets and 100 decoys that score alike.
DECOYS = {0, *range(202, 400, 2)}
RUN = "".join(mgf(it, TITLE=TITLES[nth], SCANS=nth + 1) for nth, it in enumerate(PEPTIDES))
ROWS = [("SpecId", "Label", "ScanNr", "Xcorr", "Peptide", "Proteins"),
        *((MARK * (nth in DECOYS) + TITLES[nth], -1 if nth in DECOYS else 1, nth + 1, 5 if 0 < nth <= 200 else 1, f"-.{it}.-",
           "DECOY_P1" if nth in DECOYS else "P1") for nth, it in enumerate(PEPTIDES))]
with staged("--labs", 1) as mesh:
    print("200 wanted:", saved := listed(mesh)[0]["spectra"] if is_saved(mesh, RUN, ROWS, "--run", "HeLa") else 0)
sys.exit(saved != 200)
