"""identifying.md: "At the end the command checks whether a deposit that it searched has been withdrawn meanwhile... If so, it searches those batches again."
With --variants that check comes before the second search, which is the longer one. A deposit that is withdrawn during it stays in psms.tsv, and the run is
`complete`, with neither `uneven_coverage` nor `unchecked_labs`. Here a proxy keeps the second search waiting, as a busy gateway would.
With `control`, the deposit is withdrawn while the proxy keeps the last batch of the first search waiting."""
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
from checks.harness.users import await_count, hits_of
from checks.harness.verdict import need
from checks.probes.kits.variants_kit import mutant, proteins_of

held, is_withdrawn = [peptide_number(number) for number in range(220)], threading.Event()


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        body = gzip.decompress(body) if self.headers["Content-Encoding"] else body
        request = json.loads(body)
        is_the_one = any(it.get("id") == "changed 0" for it in request.get("spectra", ())) if "control" in sys.argv else request.get("isotope_errors") == [0]
        if is_the_one and not is_withdrawn.is_set() and mesh.run("withdraw", 1, "--yes", "--lab", "lab-0000").returncode == 0:
            is_withdrawn.set()
            self.server.busy_until = time.monotonic() + 11
        status, answer = (503, {}) if time.monotonic() < self.server.busy_until else call(mesh.layout["gateways"][0] + self.path, mesh.token(0), body)
        self.send_response(status), self.end_headers(), self.wfile.write(json.dumps(answer).encode())

    def log_message(self, *_):
        pass


with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    need("the libraries are saved", mesh.deposit(0, library(range(200)).encode()) == mesh.deposit(0, library(range(200, 220)).encode()) == 201)
    await_count(mesh, "lab-0000", 2)
    (fasta := Path(scratch, "known.fasta")).write_text(proteins_of(held))
    changed = [mgf(mutant(it), TITLE=f"changed {number}") for number, it in enumerate(held[200:])]
    (spectra := Path(scratch, "run.mgf")).write_text("".join([mgf(it, TITLE=it) for it in held[:200]] + changed))
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    proxy.busy_until = 0
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    done = run(
        "identify",
        spectra,
        "--variants",
        "--fasta",
        fasta,
        "-o",
        out := Path(scratch, "out"),
        "--parallel",
        1,
        "--url",
        f"http://127.0.0.1:{proxy.server_port}",
        "--token",
        mesh.token(0),
    )
    print(done.stderr)
    need("the deposit was withdrawn during the run", is_withdrawn.is_set() and not hits_of(mesh, held[0]))
    need("the run ends", done.returncode == 0)
    summary = json.loads((out / "summary.json").read_text())
    kept = sum(row["deposit"] == "1" and row["identified"] == "true" for row in csv.DictReader(open(out / "psms.tsv"), delimiter="\t"))
    is_told = summary["status"] != "complete" or summary.get("uneven_coverage") or summary.get("unchecked_labs")
    print(f"{kept} identified matches are from the withdrawn deposit. The run is {summary['status']}, with the coverage {summary['coverage']}")
sys.exit(bool(kept) and not is_told)
