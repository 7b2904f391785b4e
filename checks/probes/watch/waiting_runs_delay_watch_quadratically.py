"""searching.md: "A file is deposited once it has not changed for --settle". `lab watch` writes its whole state anew for each run that waits for its table."""
import sys, tempfile, time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import start_watch
from checks.harness.verdict import need, within
from checks.probes.kits.watch_story import WRITERS

written = {}
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    for count in (1000, 4000):
        (folder := Path(scratch, str(count))).mkdir()
        for number in range(count):
            (folder / f"2026_{number:05}.mzML").write_text(WRITERS["mzML"]([peptide_number(number)]))
        for ending in ("mzML", "tsv"):
            (folder / f"2027_{count}.{ending}").write_text(WRITERS[ending]([peptide_number(count + 7)]))
        log, began = Path(scratch, f"{count}.log"), time.monotonic()
        watcher = start_watch(mesh, folder, log, "--settle", 0)
        need("the run is deposited", within(150, lambda: "saved" in log.read_text()))
        written[count] = int(Path(f"/proc/{watcher.pid}/io").read_text().split("wchar:")[1].split()[0])
        print(f"{count} waiting runs: deposited after {time.monotonic() - began:.1f} s, {written[count] / 1e6:.1f} MB written", flush=True)
        watcher.kill()
sys.exit(written[4000] > 100e6)
