"""REM-10: "`lab watch` never deposits a withdrawn run again." searching.md: "A run is deposited once, whichever of its files are moved, renamed or gzipped later."
A run lies in the folder as mzML and as MGF. The mzML is archived, and `lab watch` says that it leaves the MGF. Then the MGF and its table are renamed, and it deposits them."""
import base64, struct, sys, tempfile, time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import hits_of, listed, start_watch
from checks.harness.verdict import need, until


def mzml(peptides):
    """As msconvert writes it, with more digits than its MGF has."""
    term = lambda accession, value="": f'<cvParam accession="MS:{accession}" value="{value}"/>'
    array = lambda kind, values: f'<binaryDataArray>{term(kind)}{term(1000521)}{term(1000576)}<binary>{base64.b64encode(struct.pack(f"<{len(values)}f", *values)).decode()}</binary></binaryDataArray>'
    one = lambda scan, it: (f'<spectrum id="scan={scan}">{term(1000511, 2)}<precursor><selectedIon>{term(1000744, it["precursor_mz"])}{term(1000041, 2)}</selectedIon></precursor>'
                            f'{array(1000514, it["mz"])}{array(1000515, it["intensity"])}</spectrum>\n')
    return "<mzML><run><spectrumList>\n" + "".join(one(scan, spectrum_of(it)) for scan, it in enumerate(peptides, 1)) + "</spectrumList></run></mzML>\n"


with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (folder := Path(scratch, "runs")).mkdir()
    log = Path(scratch, "log")
    # The control is renamed with its mzML, and so is known by its bytes.
    runs = {run: [peptide_number(10 * place + number) for number in range(3)] for place, run in enumerate(["kept", "withdrawn", "control"])}
    for run, peptides in runs.items():
        (folder / f"{run}.mzML").write_text(mzml(peptides))
        (folder / f"{run}.mgf").write_text("".join(mgf(peptide, SCANS=scan) for scan, peptide in enumerate(peptides, 1)))
        (folder / f"{run}.tsv").write_text("scan\tpeptide\tq-value\n" + "".join(f"{scan}\t{peptide}\t0\n" for scan, peptide in enumerate(peptides, 1)))
    start_watch(mesh, folder, log, "--settle", 1)
    until("the runs are deposited", lambda: len(listed(mesh)) == 3)
    numbers = [row["deposit"] for row in listed(mesh) if row["name"] != "kept.mzML"]
    need("two are withdrawn", mesh.run("withdraw", *numbers, "--yes", "--lab", "lab-0000").returncode == 0)
    for run in ["kept", "withdrawn"]:
        (folder / f"{run}.mzML").rename(Path(scratch, f"{run}.mzML"))
    until("it leaves the copies", lambda: "kept.mgf is held" in log.read_text() and "withdrawn.mgf is held" in log.read_text())
    for file in list(folder.glob("[kwc]*")):
        file.rename(folder / f"2027_{file.name}")
    time.sleep(12)
    print(log.read_text().replace(scratch, ""))
    print("new deposits:", new := [row["name"] for row in listed(mesh)[3:]])
    print("hits:", {run: [hit["deposit"] for hit in hits_of(mesh, peptides[0])] for run, peptides in runs.items()})
    need("control: a run that is renamed with its mzML stays withdrawn", not any("control" in name for name in new))
sys.exit(bool(new))
