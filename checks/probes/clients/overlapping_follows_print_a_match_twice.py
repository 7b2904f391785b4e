"""outbreak.md: `follow` prints each confident match once, and only a crash can repeat one. Here cron starts `follow --once` while the last one still waits
for a paused gateway. Both print the match. With `control`, the second starts when the first has ended."""
import signal
import subprocess
import sys
import tempfile
import time
import os
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf
from checks.harness.users import await_count, command
from checks.harness.verdict import need

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    (query := Path(scratch, "q.mgf")).write_text(mgf("LVNELTEFAK", TITLE="q"))
    need("a deposit is saved", mesh.deposit(0, mgf("LVNELTEFAK", SEQ="LVNELTEFAK").encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    follow = lambda: command(mesh, "follow", query, "--once", stderr=subprocess.DEVNULL)
    tell = lambda what: [os.kill(node["pid"], what) for node in mesh.nodes("gateway")]
    tell(signal.SIGSTOP)
    runs = [follow()]
    time.sleep(0.7)
    runs += [] if "control" in sys.argv else [follow()]
    time.sleep(0.7)
    tell(signal.SIGCONT)
    printed = "".join(run.communicate()[0] for run in runs) + follow().communicate()[0]
    print(printed)
    need("the match is printed", "LVNELTEFAK" in printed)
sys.exit(printed.count("LVNELTEFAK") > 1)
