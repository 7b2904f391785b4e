"""REM-10: "`lab watch` never deposits a withdrawn run again." searching.md: "It leaves every run that has, or has had, the same name or the same bytes."
A withdrawn run's MGF is renamed, and an mzML of the new name is put beside it. `lab watch` says that the two are one run, knows the MGF's bytes as withdrawn, and deposits the mzML."""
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


def write(path, peptides):
    spectra = "".join(mgf(peptide, SCANS=scan) for scan, peptide in enumerate(peptides, 1))
    table = "scan\tpeptide\tq-value\n" + "".join(f"{scan}\t{peptide}\t0\n" for scan, peptide in enumerate(peptides, 1))
    path.write_text({".mzML": mzml(peptides), ".mgf": spectra, ".tsv": table}[path.suffix])


with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (folder := Path(scratch, "runs")).mkdir()
    log = Path(scratch, "log")
    runs = {run: [peptide_number(10 * place + number) for number in range(4)] for place, run in enumerate(["beside", "later", "kept", "control"])}
    for run, peptides in runs.items():
        write(folder / f"{run}.mgf", peptides)
        write(folder / f"{run}.tsv", peptides)
    start_watch(mesh, folder, log, "--settle", 1)
    until("the runs are deposited", lambda: len(listed(mesh)) == 4)
    numbers = [row["deposit"] for row in listed(mesh) if row["name"] != "kept.mgf"]
    need("three are withdrawn", mesh.run("withdraw", *numbers, "--yes", "--lab", "lab-0000").returncode == 0)
    # The control keeps its name, and gets its mzML too.
    write(folder / "control.mzML", runs["control"])
    for run in ["beside", "kept", "later"]:
        if run != "later":
            write(folder / f"2027_{run}.mzML", runs[run])
            time.sleep(0.2)
        for ending in [".mgf", ".tsv"]:
            (folder / f"{run}{ending}").rename(folder / f"2027_{run}{ending}")
    # This one is searched again, and is rightly left under its new name. Only then does its mzML come.
    write(folder / "2027_later.tsv", runs["later"][:3])
    until("it leaves the renamed run", lambda: "2027_later.mgf is held" in log.read_text())
    write(folder / "2027_later.mzML", runs["later"])
    time.sleep(12)
    print(log.read_text().replace(scratch, ""))
    print("new deposits:", new := [row["name"] for row in listed(mesh)[4:]])
    print("hits:", {run: [hit["deposit"] for hit in hits_of(mesh, peptides[0])] for run, peptides in runs.items()})
    need("control: a run that keeps its name stays withdrawn", not any("control" in name for name in new))
sys.exit(bool(new))
