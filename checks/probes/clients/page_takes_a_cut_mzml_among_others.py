"""CLI-1: a cut-off file "is named, never silently taken". An mzML that is cut between two spectra is joined to a whole one, and so is one
that is cut in its header. The command refuses both, and the web page says nothing. It needs playwright and Chromium."""
import shutil, sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need
from checks.probes.kits.watch_story import mzml
try:
    from playwright.sync_api import sync_playwright
except ImportError:
    need("playwright is installed", False)

whole = mzml(map(peptide_number, range(3)))
cut = whole[:whole.rindex("<spectrum ")]
FILES = dict(control=whole + cut, first_is_cut=cut + whole, header_is_cut=whole + '<?xml version="1.0"?>\n<indexedmzML xmlns="http')
with staged("--labs", 1) as mesh, sync_playwright() as driver:
    browser, is_named = driver.chromium.launch(executable_path=shutil.which("chromium")), {}
    for name, text in FILES.items():
        (file := mesh.folder / f"{name}.mzML").write_text(text)
        need("the command refuses it", "cut off" in mesh.run("search", file).stderr)
        page = browser.new_page()
        page.goto(f"{mesh.layout['gateways'][0]}/#token={mesh.token(0)}")
        page.set_input_files("#file", file)
        page.wait_for_timeout(3000)
        is_named[name] = "cut off" in page.inner_text("body")
    print(is_named)
need("control: a cut in the last file's spectra is named", is_named["control"])
sys.exit(not all(is_named.values()))
