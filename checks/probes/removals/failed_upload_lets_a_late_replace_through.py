"""api.md: "With the header as `TAG/DEPOSITS`, `replace` takes no later deposit unless it names that one's number, and gets 409. So a copy of the
upload that arrives late withdraws no later deposit." "Never lose data that was confirmed as saved."

This is the scene of held_up_replace_withdraws_a_later_reading.py, just after some other upload has got 503 from a restarting directory. A proxy takes a
`deposit --replace`, gives 504, and delivers it late. Meanwhile the curator has replaced the run with the right column. That has a receipt, and must stay.
With `control` no other upload has failed, and the late copy is delivered all the same.
"""
import re
import socket
import sys
import threading
import time

from checks.harness.launcher import run
from checks.harness.relays import Relay, hang_up
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, mgf, peptide_number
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
    def deposit(column, *flags):
        done = run(
            "deposit",
            file,
            "--identifications",
            table,
            "--prefiltered",
            "--column",
            f"peptide={column}",
            *flags,
            "--url",
            f"http://{proxy.address}",
            "--token",
            lab["token"],
        )
        print(f"{column}: exit {done.returncode}:", (done.stdout + done.stderr).strip().splitlines()[-1])
        return done.returncode == 0

    (file := mesh.folder / "run.mgf").write_text("".join(mgf(it, SCANS=scan) for scan, it in enumerate(BEST, 1)))
    rows = "".join(f"{scan}\t{it[1] + it[0] + it[2:]}\t{it[0] + it[2] + it[1] + it[3:]}\t{it}\n" for scan, it in enumerate(BEST, 1))
    (table := mesh.folder / "run.tsv").write_text("scan\tThird\tSecond\tBest\n" + rows)
    proxy = Proxy((lab := mesh.layout["labs"][0])["deposit_url"].removeprefix("http://"))
    need("the run is saved", deposit("Third"))
    stop(mesh, *mesh.nodes("directory"))
    if "control" not in sys.argv:
        need("another upload fails", mesh.deposit(0, library(range(101, 111)).encode()) == 503)
    for replica in mesh.nodes("directory"):
        start(mesh, replica)
    need("a replacement is held up", not deposit("Second", "--replace", "--retry-for", 0) and proxy.has_held.is_set())
    print("it has", re.search(rb"spectramesh-seen: \S+", proxy.held)[0].decode())
    need("the right column is saved", deposit("Best", "--replace"))
    until("the last reading is searched", lambda: hits_of(mesh, BEST[0]))
    with socket.create_connection(proxy.target, 20) as late:
        late.sendall(proxy.held)
        print("the late copy gets", late.recv(12).decode())
    time.sleep(3)
    print("withdrawn:", withdrawn := [row["deposit"] for row in until("the list", lambda: listed(mesh)) if row["withdrawn"]])
    print("the last confirmed reading, deposit 2, has", len(hits_of(mesh, BEST[0])), "hits")
sys.exit(2 in withdrawn)
