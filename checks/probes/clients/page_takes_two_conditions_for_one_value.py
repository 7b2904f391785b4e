"""CTX-1, PAGE-2: a filter on the page finds what the command's does.

`organism=human origin=clinical`, typed with a blank for the semicolon, asks for an organism called `human origin=clinical`. The page repeats it as if it were
two conditions, and finds nothing. The command refuses that text. With `control`, there is a semicolon. It needs playwright and Chromium."""
import shutil
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf
from checks.harness.users import await_count
from checks.harness.verdict import need, until
try:
    from playwright.sync_api import sync_playwright
except ImportError:
    need("playwright is installed", False)

with staged("--labs", 1) as mesh, sync_playwright() as driver:
    (file := mesh.folder / "run.mgf").write_text(mgf("LVNELTEFAK", SEQ="LVNELTEFAK"))
    need("it is saved", mesh.run("deposit", file, "--organism", "human", "--origin", "clinical", "--lab", "lab-0000").returncode == 0)
    await_count(mesh, "lab-0000", 1)
    page = driver.chromium.launch(executable_path=shutil.which("chromium")).new_page()
    page.goto(f"{mesh.layout['gateways'][0]}/#token={mesh.token(0)}")
    page.fill("[name=where]", "organism=human; origin=clinical" if "control" in sys.argv else "organism=human origin=clinical")
    page.set_input_files("#file", file)
    until("the search ends", lambda: page.is_visible("#error") or page.text_content("#progress") == "1 of 1 searched" and page.is_hidden("#stop"))
    is_found, is_refused = "LVNELTEFAK" in page.inner_text("body"), page.is_visible("#error")
    print(f"{is_found=} {is_refused=}")
sys.exit(not is_found and not is_refused)
