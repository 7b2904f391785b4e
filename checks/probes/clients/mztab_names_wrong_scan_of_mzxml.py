"""searching.md and identifying.md promise mzTab 1.0, whose `spectra_ref` names a row's spectrum. For an mzXML run both commands write `index=N`, counting
only the MS2 scans. That is another scan of the file, by the standard and by formats.md ("its place in the file"), so every row points at the wrong spectrum,
and `deposit` refuses the project's own results.mztab for that run."""
import base64, struct, sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need


def scan(number, spectrum):
    pairs = [value for pair in zip(spectrum["mz"], spectrum["intensity"]) for value in pair]
    peaks = f'<peaks precision="64" byteOrder="network" contentType="m/z-int">{base64.b64encode(struct.pack(f">{len(pairs)}d", *pairs)).decode()}</peaks>'
    is_survey = number % 2
    precursor = "" if is_survey else f'<precursorMz precursorCharge="2">{spectrum["precursor_mz"]}</precursorMz>'
    return f'<scan num="{number}" msLevel="{2 - is_survey}" peaksCount="{len(spectrum["mz"])}">{precursor}{peaks}</scan>\n'


with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    need("the library is saved", mesh.deposit(0, library(range(4)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    scans = "".join(scan(number, spectrum_of(peptide_number((number - 1) // 2))) for number in range(1, 9))
    (run := Path(scratch, "run.mzXML")).write_text(f"<mzXML><msRun>\n{scans}</msRun></mzXML>\n")
    need("search works", mesh.run("search", run, "-o", Path(scratch, "hits.mztab"), "--deadline-ms", 5000).returncode == 0)
    need("identify works", mesh.run("identify", run, "-o", scratch, "--fdr", 0.5).returncode == 0)
    wrong = 0
    for name in ("hits.mztab", "results.mztab"):
        head, *rows = [line.split("\t") for line in Path(scratch, name).read_text().splitlines() if line.startswith(("PSH", "PSM"))]
        pairs = [(row[head.index("opt_global_query_id")], row[head.index("spectra_ref")].split(":")[1]) for row in rows]
        need("each MS2 scan has a row", len(pairs) == 4)
        print(name, "has these spectra and references:", pairs)
        wrong += sum(reference not in (own, f"index={int(own[5:]) - 1}") for own, reference in pairs)
    print("depositing the run with it:", mesh.run("deposit", run, "--identifications", Path(scratch, "results.mztab"), "--prefiltered", "--lab", "lab-0000").stderr.replace(scratch, ""))
sys.exit(bool(wrong))
