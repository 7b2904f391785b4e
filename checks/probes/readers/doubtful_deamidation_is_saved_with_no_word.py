"""K21. A label that may be wrong must not be saved in silence.

A run of an ion trap has precursors that are good to about 7 ppm. One spectrum is of a deamidated peptide, and its table says the plain one, as an engine does
that takes the shift for an isotope peak. The plain peptide must be left out, or the command must speak of a deamidation.
With `control` the run's precursors are good to under 1 ppm, which tells the two apart."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peak_lines, peptide_number, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import need, until
from checks.probes.kits.unidentified_runs import curate

PLAIN, DEAMIDATED = "LVNELTEFAK", "LVDELTEFAK"
STEP_PPM = 0.5 if "control" in sys.argv else 5


def measured(scan, peptide, ppm):
    exact = spectrum_of(peptide)
    blurred = {**exact, "mz": [mz + 0.12 for mz in exact["mz"]]}
    return f"BEGIN IONS\nSCANS={scan}\nPEPMASS={exact['precursor_mz'] * (1 + ppm * 1e-6):.6f}\nCHARGE=2+\n{peak_lines(blurred)}END IONS\n"


with staged("--labs", 1) as mesh:
    labels = {scan: peptide_number(scan) for scan in range(1, 31)}
    others = "".join(measured(scan, peptide, (scan % 5 - 2) * STEP_PPM) for scan, peptide in labels.items())
    (file := mesh.folder / "run.mgf").write_text(others + measured(31, DEAMIDATED, 0))
    (table := mesh.folder / "run.tsv").write_text("scan\tpeptide\n" + "".join(f"{scan}\t{peptide}\n" for scan, peptide in {**labels, 31: PLAIN}.items()))
    done = curate(mesh, "deposit", file, "--identifications", table, "--prefiltered")
    need("the run is saved", done.returncode == 0)
    saved = until("the deposit is listed", lambda: listed(mesh))[0]["spectra"]
    need("the sound labels are saved", saved >= len(labels))
sys.exit(saved > len(labels) and "deamidat" not in (done.stdout + done.stderr).lower())
