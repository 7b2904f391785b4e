"""FILE-6, FILE-10: every spelling of a known modification gives one canonical string, and Comet's table needs no editing.

In Comet, a variable mass comes on top of the site's fixed one. Heavy dimethyl is a fixed +28.0313 and a variable +8.04437. Its text table lists both, and
they are saved as two modifications, with no warning. A look-up of the true peptide is then `complete` and finds nobody. Comet's pepXML is read rightly.
With `control`, the table has one variable mass for each site."""
import json
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER
from checks.harness.users import await_count
from checks.harness.verdict import need

CASES = [("LVNELTEFAK", 28.0313, 8.04437, "Dimethyl:2H(6)13C(2)"), ("AEFVEVTK", 229.162932, -187.152367, "Acetyl"),
         ("YLDNQDTLSC", 57.021464, 68.026215, "Nethylmaleimide")]
run, table = "", "scan\tnum\tcharge\texp_neutral_mass\tcalc_neutral_mass\tplain_peptide\tmodified_peptide\tprotein\tmodifications\n"
for scan, (peptide, fixed, variable, _) in enumerate(CASES, 1):
    masses, last = [{**RESIDUES, "C": 103.009185}[residue] for residue in peptide], len(peptide)
    masses[-1] += fixed + variable
    mass = sum(masses) + WATER
    ions = [ion + PROTON for cut in range(1, last) for ion in (sum(masses[:cut]), sum(masses[cut:]) + WATER)]
    run += f"BEGIN IONS\nSCANS={scan}\nPEPMASS={mass / 2 + PROTON}\nCHARGE=2+\n" + "".join(f"{ion:.4f} 50\n" for ion in ions) + "END IONS\n"
    shown, listed = (fixed + variable, "") if "control" in sys.argv else (variable, f"{last}_S_{fixed:.6f},")
    table += f"{scan}\t1\t2\t{mass:.6f}\t{mass:.6f}\t{peptide}\tK.{peptide}[{shown:.4f}].A\tP1\t{listed}{last}_V_{shown:.6f}\n"

with staged("--labs", 1) as mesh:
    (mesh.folder / "run.mgf").write_text(run)
    (mesh.folder / "run.txt").write_text(table)
    done = mesh.run("deposit", mesh.folder / "run.mgf", "--identifications", mesh.folder / "run.txt", "--prefiltered", "--lab", "lab-0000")
    print(done.stdout, done.stderr)
    need("the run is saved", done.returncode == 0)
    await_count(mesh, "lab-0000", 1)
    lost = []
    for peptide, _, _, name in CASES:
        print("saved as", [row["forms"] for row in json.loads(mesh.run("lookup", peptide, "--json", "--deadline-ms", 5000).stdout).get("other_forms", [])])
        answer = json.loads(mesh.run("lookup", f"{peptide}[{name}]", "--json", "--deadline-ms", 5000).stdout)
        need("the look-up is complete", answer["status"] == "complete")
        lost += [] if answer["labs"] else [answer["peptide"]]
print("nobody holds", lost)
sys.exit(bool(lost))
