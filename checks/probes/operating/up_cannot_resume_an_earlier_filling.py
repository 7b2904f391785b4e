"""`up --help`: "A mesh that is there already resumes."

`up` is interrupted while it fills a lab, and resumes. In between, the marks that earlier releases did not write are removed, unless CONTROL=1."""
import os, signal, subprocess, sys, tempfile, time
from pathlib import Path

from checks.harness.machine import BINARY
from checks.harness.verdict import need, within

with tempfile.TemporaryDirectory() as folder:
    def up():
        flags = ["--dir", folder, "--labs", "2", "--lab-sizes", "2x20000", "--deposit-size", "2000"]
        return subprocess.Popen([BINARY, "up", *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    first = up()
    while len(list(Path(folder).glob("data/lab-0000/log/*"))) < 2 and first.poll() is None:
        time.sleep(0.005)
    first.send_signal(signal.SIGINT)
    first.wait()
    need("the filling is interrupted", not os.path.exists(f"{folder}/nodes/lab-0000/prefilled"))
    for mark in [] if os.environ.get("CONTROL") else Path(folder).glob("nodes/*/filling"):
        mark.unlink()
    second = up()
    is_up = within(25, lambda: os.path.exists(f"{folder}/mesh.json"))
    print("up" if is_up else "not up", subprocess.run([BINARY, "status", "--mesh", folder], capture_output=True, text=True).stdout)
    second.terminate()
    second.wait()
sys.exit(not is_up)
