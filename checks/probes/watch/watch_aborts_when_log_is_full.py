"""`lab watch` is meant to run unattended, and to keep trying. If its output goes to a file that cannot grow, as on a full disk, its next message panics and
the process aborts. `deposit`, `lookup` and `search` abort in the same way, in place of exit status 1."""
import resource, signal, subprocess, sys, tempfile
from pathlib import Path

from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import until, within

LIMIT = 1 << 20


def limit_files():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (LIMIT, LIMIT))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (folder := Path(scratch, "runs")).mkdir()
    log = Path(scratch, "log")
    watcher = subprocess.Popen([BINARY, "lab", "watch", folder, "--settle", "1", "--mesh", mesh.folder, "--lab", "lab-0000"], stdout=log.open("a"),
                               stderr=subprocess.PIPE, text=True, preexec_fn=limit_files, restore_signals=False)
    mesh.started.append(watcher)
    Path(folder, "a.mgf").write_text(library([1]))
    until("control: the first file is deposited", lambda: "saved" in log.read_text())
    log.write_bytes(bytes(LIMIT))  # the log can take no more
    Path(folder, "b.mgf").write_text(library([2]))
    until("the second file is deposited", lambda: len(listed(mesh)) == 2)
    within(3, lambda: watcher.poll() is not None)
    print("exit status:", status := watcher.poll(), watcher.stderr.read().strip().splitlines()[:2] if status else "")
sys.exit(status is not None and status < 0 or status == 101)
