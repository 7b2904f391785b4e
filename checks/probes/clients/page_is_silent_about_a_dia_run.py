"""A search of a DIA run that finds nothing reads as if no lab had its peptides, so every client must warn of one.

The run repeats one isolation window of 25 m/z. The page must warn as `search` does. With `control`, `search` is asked. It needs playwright and Chromium.
"""
import shutil
import sys

from checks.harness.scene import staged
from checks.harness.verdict import need, until
from checks.probes.kits.mzml_kit import isolated, mzml
try:
    from playwright.sync_api import sync_playwright
except ImportError:
    need("playwright is installed", False)

with staged("--labs", 1) as mesh, sync_playwright() as driver:
    (file := mesh.folder / "run.mzML").write_text(isolated(mzml({f"scan={scan}": "LVNELTEFAK" for scan in range(1, 9)}, 1000776), 25))
    if "control" in sys.argv:
        said = mesh.run("search", file).stderr
    else:
        page = driver.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.goto(f"{mesh.layout['gateways'][0]}/#token={mesh.token(0)}")
        page.set_input_files("#file", file)
        until("the search ends", lambda: page.text_content("#progress") == "8 of 8 searched" and page.is_hidden("#stop"))
        said = page.inner_text("body")
    print("it warns:", has_warned := "DIA" in said)
sys.exit(not has_warned)
