"""FILE-6, FILE-9: a modification is never dropped, and the checks of matches "hold for pepXML and mzIdentML too".

An open search finds a peptide with +3.9949 Da, a kynurenine. From MSFragger's pepXML it is saved as the plain peptide, with no warning.
With `control`, the same match is in MSFragger's table, and is left out for its `massdiff`."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, mgf, spectrum_of

PEPTIDE, SHIFT = "WVNELTEFAK", 3.9949
mass = (spectrum_of(PEPTIDE)["precursor_mz"] - PROTON) * 2
TABLE = ("scannum\thit_rank\tcharge\tpeptide\tprecursor_neutral_mass\tcalc_neutral_pep_mass\tmassdiff\tmodification_info\n"
         f"1\t1\t2\t{PEPTIDE}\t{mass + SHIFT}\t{mass}\t{SHIFT}\t\n")
PEPXML = f"""<?xml version="1.0"?>
<msms_pipeline_analysis><msms_run_summary base_name="run">
<spectrum_query spectrum="run.1.1.2" start_scan="1" end_scan="1" assumed_charge="2" precursor_neutral_mass="{mass + SHIFT}"><search_result>
<search_hit hit_rank="1" peptide="{PEPTIDE}" protein="P1" calc_neutral_pep_mass="{mass}" massdiff="{SHIFT}"></search_hit>
</search_result></spectrum_query></msms_run_summary></msms_pipeline_analysis>
"""

with staged("--labs", 1) as mesh:
    (run := mesh.folder / "run.mgf").write_text(mgf(PEPTIDE, SCANS=1, PEPMASS=(mass + SHIFT) / 2 + PROTON))
    (matches := mesh.folder / "matches").write_text(TABLE if "control" in sys.argv else PEPXML)
    done = mesh.run("deposit", run, "--identifications", matches, "--prefiltered", "--lab", "lab-0000")
    print(done.stdout, done.stderr)
sys.exit(done.returncode == 0 and "warning" not in done.stdout)
