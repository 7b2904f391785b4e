"""limits.md: no single client can stop a gateway or a lab for others. This plays the audit's flood `nearly_costly`: 1,100 batches with the widest options that count
as ordinary and a deadline of 60 s, while another researcher sends 20 batches a second. It wants 8 cores."""
import json, os, subprocess, sys, tempfile

from checks.harness.machine import BINARY, ROOT

with tempfile.TemporaryDirectory() as scratch:
    command = [sys.executable, "-B", "-m", "checks.audit.floods", "--binary", os.path.abspath(BINARY), "--dir", f"{scratch}/floods", "--scene", "nearly_costly"]
    report = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True).stdout
print(report or "the scene could not be staged")
sys.exit(bool(json.loads(report)["problems"]) if report else 2)
