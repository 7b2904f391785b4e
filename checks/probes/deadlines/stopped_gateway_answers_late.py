"""promises.md: every answer arrives by its deadline, or is refused. A gateway that is stopped between its last look at the clock and its
write answers late. That is a few answers in 100,000 of those that run to their cut-off, so a run may well miss it."""
import subprocess, sys, tempfile

from checks.harness.machine import BINARY

with tempfile.TemporaryDirectory() as scratch:
    sys.exit(subprocess.call([sys.executable, "-B", "-m", "checks.audit.late_answers", "--binary", BINARY, "--dir", f"{scratch}/mesh", "--seconds", "90"]))
