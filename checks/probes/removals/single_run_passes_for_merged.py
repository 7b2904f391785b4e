"""U113. "A file of one run keeps its origin, with that flag or without." Its titles are OpenMS's, m/z_time_nativeID, so each seems to name another run.
The withdrawn run is published again once --run is added. With `control` the titles are run.17.17.2."""
import sys

from checks.harness.curating import command
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    def send(scans, *flags):
        (table := mesh.folder / "run.tsv").write_text("run\tscan\tpeptide\n" + "".join(f"run\t{scan}\t{peptide_number(scan)}\n" for scan in scans))
        return command(mesh, "deposit", file, "--identifications", table, "--prefiltered", *flags)

    form = "run.{0}.{0}.2" if "control" in sys.argv else "{0}.25_{0}.5_controllerType=0 controllerNumber=1 scan={0}"
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), TITLE=form.format(scan), SCANS=scan) for scan in range(401, 441)))
    need("it is saved and withdrawn", send(range(401, 431)) and command(mesh, "withdraw", 1, "--yes"))
    is_back = send(range(401, 432), "--run", "run")
sys.exit(is_back)
