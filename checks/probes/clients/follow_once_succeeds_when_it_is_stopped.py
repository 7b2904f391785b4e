"""outbreak.md: `--once` "stops after one round, and exits with 3 if a lab was missing". So 0 with no line says that nobody has a match.
If SIGTERM or Ctrl-C ends the round before any lab has answered, it exits with 0 too, and says nothing. With `control`, no signal is sent."""
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from checks.harness.nodes import paused
from checks.harness.scene import staged
from checks.harness.spectra import mgf
from checks.harness.users import await_count, command
from checks.harness.verdict import need

PEPTIDE = "LVNELTEFAK"
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    (query := Path(scratch, "unknown.mgf")).write_text(mgf(PEPTIDE, TITLE="patient 1"))
    need("the deposit is saved", mesh.deposit(0, mgf(PEPTIDE, SEQ=PEPTIDE).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    with paused(*mesh.nodes("gateway")):
        follow = command(mesh, "follow", query, "--once", stderr=subprocess.DEVNULL)
        time.sleep(2)
        if "control" not in sys.argv:
            follow.send_signal(signal.SIGTERM)
            time.sleep(1)
    printed = follow.communicate(timeout=60)[0]
    print(f"it exits with {follow.returncode}, and has printed {printed!r}")
sys.exit(follow.returncode == 0 and PEPTIDE not in printed)
