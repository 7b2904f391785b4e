"""PAGE-3, searching.md: "If a lab with earlier hits is missing, they are kept, and the run is partial." What the fix of U30 left. The page's run lacks
lab-0001, and has 150 hits from lab-0000. Then lab-0001 returns, lab-0000 goes down, and the researcher presses *Ask the missing labs again*. Each new answer
covers as many labs as the old one, and replaces it. Nothing was withdrawn. With `control`, lab-0000 stays up. It needs playwright and Chromium."""
import csv
import shutil
import sys

from checks.harness.scene import staged, stop
from checks.harness.spectra import library, mgf, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need, until
try:
    from playwright.sync_api import sync_playwright
except ImportError:
    need("playwright is installed", False)


def spectra_with_hits_of_the_first_lab():
    until("the run ends", lambda: page.is_hidden("#stop") and page.is_visible("#download-table"), 90)
    with page.expect_download() as table:
        page.click("#download-table")
    return len({row["id"] for row in csv.DictReader(open(table.value.path()), delimiter="\t") if row["lab"] == "lab-0000"})


with staged("--labs", 2) as mesh, sync_playwright() as driver:
    missing = lambda: list(mesh.search([spectrum_of(peptide_number(0))])[1].get("coverage", {}).get("missing", ["?"]))
    for lab, numbers in enumerate([range(150), [0, 149]]):
        need("a library is saved", mesh.deposit(lab, library(numbers).encode()) == 201)
        await_count(mesh, f"lab-000{lab}", 1)
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(n), TITLE=f"spectrum {n}") for n in range(150)))
    stop(mesh, mesh.node("lab-0001"))
    page = driver.chromium.launch(executable_path=shutil.which("chromium")).new_page()
    page.goto(f"{mesh.layout['gateways'][0]}/#token={mesh.token(0)}")
    page.set_input_files("#file", file)
    need("all spectra have hits", (before := spectra_with_hits_of_the_first_lab()) == 150)
    mesh.restart(mesh.node("lab-0001"))
    until("the lab is back", lambda: not missing())
    if "control" not in sys.argv:
        stop(mesh, mesh.node("lab-0000"))
    need("the button is offered", page.inner_text("#go-on") == "Ask the missing labs again")
    page.click("#go-on")
    after = spectra_with_hits_of_the_first_lab()
    print(f"{before} spectra had hits of lab-0000 before the button, and {after} have after it:", page.inner_text("#progress"))
sys.exit(after < before)
