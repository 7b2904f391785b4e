"""FILE-10, WATCH-2, and formats.md: a MaxQuant search needs only --prefiltered, and "a match that the file rejects" is left out.
MaxQuant writes msmsScans.txt beside msms.txt. It passes for the same table, `lab watch` prefers it, and its rows with `Identified` = `-` are saved."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count, hits_of, listed, start_watch
from checks.harness.verdict import need, until

CONTROL = "control" in sys.argv
PEPTIDES = [peptide_number(number) for number in range(3100, 3110)]
ACCEPTED = PEPTIDES[:6]
MSMS = "Raw file\tScan number\tSequence\tModifications\tModified sequence\tProteins\tCharge\tPEP\tScore\tReverse\n" + "".join(
    f"run\t{scan}\t{it}\tUnmodified\t_{it}_\tP02769\t2\t1e-9\t150\t\n" for scan, it in enumerate(ACCEPTED, 1))
SCANS = "Raw file\tScan number\tIdentified\tMatched\tReverse\tMS/MS IDs\tSequence\tCharge\tModifications\tModified sequence\tProteins\tScore\tPEP\n" + "".join(
    f"run\t{scan}\t+\t\t\t{scan}\t{it}\t2\tUnmodified\t_{it}_\tP02769\t150\t1e-9\n" if it in ACCEPTED else
    f"run\t{scan}\t-\t\t\t-1\t{it}\t2\tUnmodified\t_{it}_\tP02769\t4.9\t1\n" for scan, it in enumerate(PEPTIDES, 1))
with staged("--labs", 1) as mesh:
    (folder := mesh.folder / "watched").mkdir()
    (folder / "run.mgf").write_text("".join(mgf(it, SCANS=scan) for scan, it in enumerate(PEPTIDES, 1)))
    (folder / "msms.txt").write_text(MSMS)
    if not CONTROL:
        (folder / "msmsScans.txt").write_text(SCANS)
    start_watch(mesh, folder, log := mesh.folder / "watch.log", "--settle", 1, "--prefiltered")
    until("the run is deposited or held", lambda: listed(mesh) or "is held" in log.read_text())
    await_count(mesh, "lab-0000", len(listed(mesh)))
    print(log.read_text().replace(f"{folder}/", ""))
    need("the control's matches are saved", not CONTROL or hits_of(mesh, PEPTIDES[0]))
    print("saved, although MaxQuant rejected them:", rejected := [it for it in PEPTIDES if it not in ACCEPTED and hits_of(mesh, it)])
sys.exit(bool(rejected))
