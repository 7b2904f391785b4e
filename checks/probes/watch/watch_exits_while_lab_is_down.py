"""searching.md: "If the lab is down, `lab watch` keeps trying." If the lab is down when `lab watch` starts, as after a power cut, it exits
after --retry-for (30 s; 3 s here), and nothing in the folder is deposited when the lab is back."""
import sys, tempfile, time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed, start_watch
from checks.harness.verdict import until, within

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (node,), log = mesh.nodes("lab"), Path(scratch, "log")
    for name in ("early", "late"):
        Path(scratch, name).mkdir()
    start_watch(mesh, Path(scratch, "early"), log, "--settle", 1, "--retry-for", 3)
    until("the first watch has started", lambda: "Watching" in log.read_text())
    mesh.kill(node)
    Path(scratch, "early/early.mgf").write_text(library([1]))
    Path(scratch, "late/late.mgf").write_text(library([2]))
    late = start_watch(mesh, Path(scratch, "late"), Path(scratch, "late.log"), "--settle", 1, "--retry-for", 3)
    time.sleep(15)
    mesh.restart(node)
    names = lambda: [row["name"] for row in listed(mesh)]
    until("control: the watch that began before the outage deposits", lambda: "early.mgf" in names())
    is_saved = within(15, lambda: "late.mgf" in names())
    print("deposited:", names(), "| exit status of the watch that began during the outage:", late.poll())
    print(Path(scratch, "late.log").read_text().splitlines()[-1])
sys.exit(not is_saved)
