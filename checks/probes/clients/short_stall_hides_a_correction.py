"""JN20: a run with `--where` says that it is uneven if a context is corrected while it runs. BRIEF-3: the hits are exact over what is covered.

The only deposit is corrected to `synthetic` after the first batch of `search --where origin=clinical`. The lab is paused while the command first asks
for the filter's marks, and answers every batch. The run must say that it is uneven, or that it cannot tell. With `late`, the pause is at the last such
request. With `control` there is none."""
import json
import os
import signal
import sys
import threading
import time

from checks.harness.launcher import run
from checks.harness.relays import Relay, hang_up
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need, within

PAUSED_AT = 0 if "control" in sys.argv else 2 if "late" in sys.argv else 1


def signal_lab(which: int) -> None:
    for node in mesh.nodes("lab"):
        os.kill(node["pid"], which)


class Proxy(Relay):
    searches, marks, lock = 0, 0, threading.Lock()

    def before(self, request: bytes) -> None:
        if request.startswith(b"POST /v1/filter-marks"):
            self.marks += 1
            if self.marks == PAUSED_AT:
                signal_lab(signal.SIGSTOP)
        elif request.startswith(b"POST /v1/search"):
            self.searches += 1
            if self.searches == 1:
                signal_lab(signal.SIGCONT)
                within(3, lambda: mesh.ask("LVNELTEFAK", where={"origin": ["clinical"]})[1]["covered"])
            elif self.searches == 2:
                time.sleep(1)
                mesh.run("lab", "context", 1, "--origin", "synthetic", "--lab", "lab-0000")
                time.sleep(2)

    def carry(self, way, source, sink):
        try:
            while data := source.recv(1 << 16):
                if not way:
                    with self.lock:
                        self.before(data)
                sink.sendall(data)
        except OSError:
            pass
        hang_up(source, sink)


with staged("--labs", 1) as mesh:
    need("a receipt", mesh.deposit(0, library(range(600)).encode(), "a.mgf&origin=clinical") == 201)
    await_count(mesh, "lab-0000", 1)
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(it), TITLE=f"s{it}") for it in range(600)))
    url = "http://" + Proxy(mesh.layout["gateways"][0].removeprefix("http://")).address
    try:
        done = run("search", file, "--where", "origin=clinical", "--min-score", 0.99, "--deadline-ms", 6000, "--require-complete",
                   "-o", out := mesh.folder / "hits.json", "--url", url, "--token", mesh.token(0))
    finally:
        signal_lab(signal.SIGCONT)
    need(done.stderr, done.returncode in (0, 3))
    answer = json.loads(out.read_text())
    found = sum(bool(result["hits"]) for result in answer.pop("results"))
    print(f"{found} of 600 spectra have their hit, and the run exits with {done.returncode}:", done.stderr, answer)
    need("only the first batches have hits", 0 < found < 600)
sys.exit(answer["status"] == "complete" and not answer.get("uneven_coverage") and "warning" not in done.stderr)
