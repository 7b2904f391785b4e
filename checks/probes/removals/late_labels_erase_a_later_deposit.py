"""api.md: "With the header as `TAG/DEPOSITS`, `replace` takes no later deposit unless it names that one's number, and gets 409. So a copy of the
upload that arrives late withdraws no later deposit." "Never lose data that was confirmed as saved."

A whole run is deposit 1. The curator adds labels with the command of unidentified.md. A proxy takes that upload, gives 504, and delivers it late.
Meanwhile the curator has seen that the table was wrong, and has added the right one, as deposit 2. That has a receipt, and must stay.
With `control` the proxy drops the upload.
"""
import re
import socket
import sys
import threading
import time

from checks.harness.launcher import run
from checks.harness.relays import Relay, hang_up
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import hits_of, listed
from checks.harness.verdict import need, until

RIGHT = [peptide_number(number) for number in range(1, 41)]


class Proxy(Relay):
    held, has_held = b"", threading.Event()

    def carry(self, way, source, sink):
        try:
            while data := source.recv(1 << 16):
                if not way and not self.has_held.is_set() and (self.held or re.match(rb"POST \S*replace", data)):
                    self.held += data
                    head, _, body = self.held.partition(b"\r\n\r\n")
                    if len(body) == int(re.search(rb"content-length: (\d+)", head)[1]):
                        self.has_held.set()
                        source.sendall(b"HTTP/1.1 504 Gateway Timeout\r\ncontent-length: 0\r\nconnection: close\r\n\r\n")
                else:
                    sink.sendall(data)
        except OSError:
            pass
        hang_up(source, sink)


with staged("--labs", 1) as mesh:
    def deposit(peptides=(), *flags):
        (table := mesh.folder / "run.tsv").write_text("scan\tpeptide\n" + "".join(f"{scan}\t{it}\n" for scan, it in enumerate(peptides, 1)))
        labels = ["--identifications", table, "--prefiltered", "--replace"] if peptides else []
        done = run("deposit", file, "--keep-unidentified", *labels, *flags, "--url", f"http://{proxy.address}", "--token", lab["token"])
        print(f"exit {done.returncode}:", (done.stdout + done.stderr).strip())
        return done.returncode == 0

    (file := mesh.folder / "run.mgf").write_text("".join(mgf(it, SCANS=scan) for scan, it in enumerate(RIGHT, 1)))
    proxy = Proxy((lab := mesh.layout["labs"][0])["deposit_url"].removeprefix("http://"))
    need("the run is saved", deposit())
    need("the wrong table is held up", not deposit([it[1] + it[0] + it[2:] for it in RIGHT[:30]], "--retry-for", 0) and proxy.has_held.is_set())
    print("it has", re.search(rb"spectramesh-seen: \S+", proxy.held)[0].decode())
    need("the right table is saved", deposit(RIGHT[:30]))
    until("its labels are searched", lambda: hits_of(mesh, RIGHT[0]))
    if "control" not in sys.argv:
        with socket.create_connection(proxy.target, 20) as late:
            late.sendall(proxy.held)
            print("the late copy gets", late.recv(12).decode())
    time.sleep(3)
    print("withdrawn:", withdrawn := [row["deposit"] for row in until("the list", lambda: listed(mesh)) if row["withdrawn"]])
    print("the last confirmed reading, deposit 2, has", len(hits_of(mesh, RIGHT[0])), "hits")
sys.exit(2 in withdrawn)
