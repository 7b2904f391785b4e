"""GEN-1, PAGE-3. One lab has a fair match of each spectrum, and a second a better match of its decoy. A third is down. It returns, the second goes down,
and the researcher presses *Ask the missing labs again*. The matches that had lost to their decoys must stay lost.
With `control`, the second lab stays up. It needs playwright and Chromium."""
import csv
import shutil
import sys

from checks.harness.scene import staged, stop
from checks.harness.spectra import library, mgf, peak_lines, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need, until
try:
    from playwright.sync_api import sync_playwright
except ImportError:
    need("playwright is installed", False)


def lost_to_decoys():
    until("the run ends", lambda: page.is_hidden("#stop") and page.is_visible("#download-matches"), 90)
    with page.expect_download() as table:
        page.click("#download-matches")
    return len({row["id"] for row in csv.DictReader(open(table.value.path()), delimiter="\t") if "decoy_won" in row.values()})


def with_half_its_peaks(peptide):
    spectrum = spectrum_of(peptide)
    return mgf(peptide, SEQ=peptide).replace(peak_lines(spectrum), peak_lines({key: spectrum[key][::2] for key in ("mz", "intensity")}))


peptides = [f"{it[:5]}GG{it[6:]}" for it in map(peptide_number, range(20))]
heavier = [f"{it[:5]}PA{it[7:]}" for it in peptides]
with staged("--labs", 3) as mesh, sync_playwright() as driver:
    texts = ["".join(map(with_half_its_peaks, peptides)), "".join(mgf(it, SEQ=it) for it in heavier), library(range(1000, 2000))]
    for lab, text in enumerate(texts):
        need("a library is saved", mesh.deposit(lab, text.encode()) == 201)
        await_count(mesh, f"lab-000{lab}", 1)
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(it, TITLE=it) for it in peptides))
    stop(mesh, mesh.node("lab-0002"))
    page = driver.chromium.launch(executable_path=shutil.which("chromium")).new_page()
    page.goto(f"{mesh.layout['gateways'][0]}/#token={mesh.token(0)}")
    page.set_input_files("#file", file)
    need("decoys win", (before := lost_to_decoys()) > 0)
    mesh.restart(mesh.node("lab-0002"))
    until("the lab is back", lambda: mesh.search([spectrum_of(peptide_number(1000))])[1].get("status") == "complete")
    if "control" not in sys.argv:
        stop(mesh, mesh.node("lab-0001"))
    need("the button is offered", page.inner_text("#go-on") == "Ask the missing labs again")
    page.click("#go-on")
    print(f"{before} spectra had lost to their decoys before the button, and {(after := lost_to_decoys())} have after it")
sys.exit(after < before)
