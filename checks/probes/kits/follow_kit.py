"""A round of `follow` whose first batch has a match, behind a proxy that can hold its searches back."""

import socket
import socketserver
import subprocess
import tempfile
import threading
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path
from urllib.parse import urlsplit

from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import written


@contextmanager
def followed(others, lets_pass):
    """Yields the mesh, a folder, and what starts `follow --once`. `lets_pass` gets each search's number, from 1, and the client's socket."""
    numbers = count(1)

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self):
            with suppress(OSError), socket.create_connection((gateway.hostname, gateway.port)) as far:
                threading.Thread(target=self.back, args=[far], daemon=True).start()
                while data := self.request.recv(65536):
                    if data.startswith(b"POST /v1/search") and not lets_pass(next(numbers), self.request):
                        return
                    far.sendall(data)

        def back(self, far):
            with suppress(OSError):
                while data := far.recv(65536):
                    self.request.sendall(data)

    with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        out, gateway = Path(scratch), urlsplit(mesh.layout["gateways"][0])
        library = written(out / "library.mgf", [mgf("LVNELTEFAK", SEQ="LVNELTEFAK")])
        need((done := mesh.run("deposit", library, "--lab", "lab-0000", "--origin", "synthetic")).stderr, done.returncode == 0)
        await_count(mesh, "lab-0000", 1)
        proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Proxy)
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        run = written(out / "run.mgf", (mgf(it, TITLE=it) for it in ["LVNELTEFAK", *map(peptide_number, range(others))]))
        argv = [BINARY, "follow", run, "--once", "--json", "--url", f"http://127.0.0.1:{proxy.server_address[1]}", "--token", mesh.token(0)]
        yield mesh, out, lambda *more: mesh.spawn([*argv, *more], stdout=subprocess.PIPE, text=True)
