"""CLI-3, searching.md: a run with its identifications is deposited. F360's page admits a cost only for the name of a *withdrawn* run.
Monday's qc.mgf is deposited and cleared away. Tuesday's run comes as qc.mzML, gets its own name, and is then searched. It must be deposited once it is approved, and the control unasked."""
import base64, struct, sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import answering, listed, start_watch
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
    monday, tuesday, control = ([peptide_number(10 * day + number) for number in range(4)] for day in range(3))
    write(folder / "qc.mgf", monday)
    write(folder / "qc.tsv", monday)
    start_watch(mesh, folder, log, "--settle", 1)
    until("Monday's run is deposited", lambda: listed(mesh))
    for file in list(folder.glob("qc.*")):
        file.unlink()
    write(folder / "qc.mzML", tuesday)
    write(folder / "new.mzML", control)
    until("both wait for their tables", lambda: log.read_text().count("no identifications of this run are here yet") == 2)
    for old, new, peptides in [("qc", "tuesday", tuesday), ("new", "control", control)]:
        (folder / f"{old}.mzML").rename(folder / f"{new}.mzML")
        write(folder / f"{new}.tsv", peptides)
    answering(10, lambda: False, folder / "tuesday.mzML")
    print(log.read_text().replace(scratch, ""))
    print("deposits:", names := [row["name"] for row in listed(mesh)])
    need("control: a run that came under an unused name is deposited", "control.mzML" in names)
sys.exit("tuesday.mzML" not in names)
