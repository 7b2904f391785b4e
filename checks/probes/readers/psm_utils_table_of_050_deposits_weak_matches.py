"""identifying.md: depositing a table of `identify` "takes the matches that are `identified`".

A psm_utils.tsv as 0.5.0 wrote it has 30 identified matches, and 10 weak ones with the same q-value. Only the 30 may be saved.
With `control` it has the three columns that `identify` writes now."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need

rows = [["peptidoform", "spectrum_id", "run", "is_decoy", "qvalue", "source", "meta:identified", "identified", "confident", "verdict"]]
for number in range(40):
    flag, verdict = ("true", "confident") if number < 30 else ("false", "weak")
    rows.append([f"{peptide_number(number)}/2", f"spectrum {number}", "run", "false", "0.005", "SpectraMesh", flag, flag, flag, verdict])
with staged("--labs", 1) as mesh:
    (run := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(it), TITLE=f"spectrum {it}") for it in range(40)))
    (table := mesh.folder / "psm_utils.tsv").write_text("".join("\t".join(row if "control" in sys.argv else row[:-3]) + "\n" for row in rows))
    need("the run is deposited", mesh.run("deposit", run, "--identifications", table, "--lab", "lab-0000").returncode == 0)
    print(saved := listed(mesh)[0]["spectra"], "matches are saved, and 30 are identified")
sys.exit(saved != 30)
