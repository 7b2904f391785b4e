"""PAGE-3, searching.md: "*Ask the missing labs again* repeats only the batches that lack a lab."
The gateway is cut off before the last of four batches. The run ends with 300 spectra searched completely, each with a hit. The researcher presses that button
while the fault lasts. The page now searches the three complete batches again, and throws their hits away. Nothing was withdrawn.
With `control`, only the lab is cut off from the mesh. It needs playwright and Chromium."""
import csv
import gzip
import json
import shutil
import sys

from checks.harness.faults import cut_off
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need, until
try:
    from playwright.sync_api import sync_playwright
except ImportError:
    need("playwright is installed", False)


def hold_the_last_batch(route):
    """By its size, decoys included, since the page sends any batch again whose answer was late."""
    if len(json.loads(gzip.decompress(route.request.post_data_buffer))["spectra"]) == 200:
        return route.continue_()
    seen.append(route)
    return route.abort()


def spectra_with_hits():
    until("the run ends", lambda: page.is_hidden("#stop") and page.is_visible("#download-table"), 90)
    with page.expect_download() as table:
        page.click("#download-table")
    return len({row["id"] for row in csv.DictReader(open(table.value.path()), delimiter="\t") if row["peptide"]})


with staged("--labs", 2, "--network-faults") as mesh, sync_playwright() as driver:
    need("the library is saved", mesh.deposit(0, library(range(350)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(n), TITLE=f"spectrum {n}") for n in range(350)))
    page, seen = driver.chromium.launch(executable_path=shutil.which("chromium")).new_page(), []
    page.goto(f"{mesh.layout['gateways'][0]}/#token={mesh.token(0)}")
    page.route("**/v1/search", hold_the_last_batch)
    page.set_input_files("#file", file)
    until("three batches are answered", lambda: page.wait_for_timeout(100) or len(seen) > 2)
    lost = [mesh.node("lab-0000")] if "control" in sys.argv else mesh.nodes("gateway")[:1]
    cut_off(mesh, lost, [node for node in mesh.layout["nodes"] if node not in lost])
    until("the lab is missed", lambda: "lab-0000" in mesh.search([spectrum_of(peptide_number(0))])[1].get("coverage", {}).get("missing", ()))
    page.unroute("**/v1/search")
    need("300 spectra have hits", (before := spectra_with_hits()) == 300)
    page.wait_for_timeout(10_000)
    need("the button is offered", page.inner_text("#go-on") == "Ask the missing labs again")
    page.click("#go-on")
    print(f"{before} spectra had hits before the button, and {(after := spectra_with_hits())} have after it:", page.inner_text("#progress"))
sys.exit(after < before)
