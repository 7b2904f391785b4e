"""VAR-2, GEN-1. During `identify --variants`, a lab that has nothing near any of the run's precursors withdraws a deposit. The command drops every batch, and
searches them again at the other lab too, whose budget does not last for that. It exits with 0, and has lost matches. With `control`, nothing is withdrawn."""
import csv
import gzip
import http.server
import json
import sys
import tempfile
import threading
import time
from pathlib import Path

from checks.harness.client import call
from checks.harness.launcher import run
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.variants_kit import mutant, proteins_of

held, is_withdrawn = [peptide_number(number) for number in range(220)], threading.Event()


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        body = gzip.decompress(body) if self.headers["Content-Encoding"] else body
        request = json.loads(body)
        if "control" not in sys.argv and request.get("isotope_errors") == [0] and not is_withdrawn.is_set():
            is_withdrawn.set()
            mesh.run("withdraw", 1, "--yes", "--lab", "lab-0001")
            time.sleep(1)
        status, answer = call(mesh.layout["gateways"][0] + self.path, mesh.token(0), body)
        self.send_response(status), self.end_headers(), self.wfile.write(json.dumps(answer).encode())

    def log_message(self, *_):
        pass


with staged("--labs", 2, "--guarded", "--set", "lab.daily_budget=600") as mesh, tempfile.TemporaryDirectory() as scratch:
    need("the libraries are saved", mesh.deposit(0, library(range(200)).encode()) == mesh.deposit(0, library(range(200, 220)).encode()) == 201)
    need("a stranger is saved", mesh.deposit(1, mgf("W" * 30 + "K", SEQ="W" * 30 + "K").encode()) == 201)
    await_count(mesh, "lab-0000", 2)
    await_count(mesh, "lab-0001", 1)
    (fasta := Path(scratch, "known.fasta")).write_text(proteins_of(held))
    changed = [mgf(mutant(it), TITLE=f"changed {number}") for number, it in enumerate(held[200:])]
    (spectra := Path(scratch, "run.mgf")).write_text("".join([mgf(it, TITLE=it) for it in held[:200]] + changed))
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    to = ["--url", f"http://127.0.0.1:{proxy.server_port}", "--token", mesh.token(0)]
    done = run("identify", spectra, "--variants", "--fasta", fasta, "-o", out := Path(scratch, "out"), "--parallel", 1, *to)
    print(done.stderr)
    need("the run ends", done.returncode in (0, 3))
    identified = sum(row["identified"] == "true" for row in csv.DictReader(open(out / "psms.tsv"), delimiter="\t"))
    print(f"it exits with {done.returncode}, and {identified} of 200 are identified")
sys.exit(identified < 200)
