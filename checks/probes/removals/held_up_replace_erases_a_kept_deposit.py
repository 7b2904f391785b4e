"""G21. GEN-3: "Never lose data that was confirmed as saved." A gap in the fixes of G17 and S15.

A proxy takes a whole `deposit --replace` with a wrong column, gives 504, and delivers it late. The curator sees the mistake, and sends the right
column with `--replace`, which gets a receipt for deposit 1. That deposit must stay. With `control` the proxy drops the upload."""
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

BEST = [peptide_number(number) for number in range(1, 41)]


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
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(it, SCANS=scan) for scan, it in enumerate(BEST, 1)))
    rows = "".join(f"{scan}\t{it[1] + it[0] + it[2:]}\t{it[0] + it[2] + it[1] + it[3:]}\t{it}\n" for scan, it in enumerate(BEST, 1))
    (table := mesh.folder / "run.tsv").write_text("scan\tThird\tSecond\tBest\n" + rows)
    proxy = Proxy((lab := mesh.layout["labs"][0])["deposit_url"].removeprefix("http://"))
    for column, flags in ("Best", []), ("Second", ["--replace", "--retry-for", 0]), ("Best", ["--replace"]):
        done = run("deposit", file, "--identifications", table, "--prefiltered", "--column", f"peptide={column}", *flags,
                   "--url", f"http://{proxy.address}", "--token", lab["token"])
        print(column, flags, "exits with", done.returncode, done.stdout)
        need(done.stderr, (done.returncode == 0) == (column == "Best"))
    need("an upload is held", proxy.has_held.is_set())
    until("the last reading is searched", lambda: hits_of(mesh, BEST[0]))
    if "control" not in sys.argv:
        with socket.create_connection(proxy.target, 20) as late:
            late.sendall(proxy.held)
            print("the late copy gets", late.recv(12).decode())
    time.sleep(3)
    print("withdrawn:", withdrawn := [row["deposit"] for row in until("the list", lambda: listed(mesh)) if row["withdrawn"]])
    print("the last confirmed reading, deposit 1, has", len(hits_of(mesh, BEST[0])), "hits")
sys.exit(1 in withdrawn)
