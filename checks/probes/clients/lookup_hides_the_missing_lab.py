"""outbreak.md: `lookup` names missing labs, since "a lab that is missing may hold the peptide too". It says "may be misspelt" and exits with 1 only "if no
lab holds such a peptide". One lab holds a peptide with a modification that Unimod lacks, and is down. The command prints no coverage, does not name that
lab, and blames the spelling. With `control`, the peptide has no modification."""
import sys

from checks.harness.scene import staged, stop
from checks.harness.spectra import mgf
from checks.harness.users import await_count
from checks.harness.verdict import need, until

PEPTIDE = "LVNELTEFAK" if "control" in sys.argv else "LVNELT[HillProbe]EFAK"
with staged("--labs", 2) as mesh:
    need("the deposits are saved", mesh.deposit(0, mgf("LVNELTEFAK", SEQ=PEPTIDE).encode()) == mesh.deposit(1, mgf("AEFVEVTK", SEQ="AEFVEVTK").encode()) == 201)
    await_count(mesh, "lab-0000", 1), await_count(mesh, "lab-0001", 1)
    until("the peptide is found", lambda: "is at 1 of the 2 labs" in mesh.run("lookup", PEPTIDE).stdout)
    stop(mesh, mesh.node("lab-0000"))
    until(
        "only that lab is missing",
        lambda: '"missing":{"lab-0000"' in (said := mesh.run("lookup", PEPTIDE, "--json").stdout) and '"covered":{"lab-0001"' in said,
    )
    done = mesh.run("lookup", PEPTIDE)
    print("it exits with", done.returncode, "and says:", done.stdout, done.stderr)
sys.exit("lab-0000" not in done.stdout + done.stderr)
