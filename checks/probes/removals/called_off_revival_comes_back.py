"""replacing.md: "You want to call it off: withdraw the old deposit." withdrawal.md: "A replacement that has no number yet is called off", and the withdrawal
"cannot be undone". api.md: the `tag` "changes with each withdrawal", and then "`replace` brings no withdrawn deposit back".

Deposit 1 is withdrawn. The curator begins to publish a corrected reading with `--replace=1`. A proxy takes that upload and gives 504, so it is not confirmed.
The curator calls it off, and that withdrawal gets its 200. Then the upload arrives. The run must stay withdrawn.
With `control`, deposit 1 is still live when the replacement begins. With `retry` there is no late copy: the command itself is still retrying.
"""
import re
import socket
import sys
import threading
import time

from checks.harness.curating import command, deposit, searched
from checks.harness.machine import BINARY
from checks.harness.relays import Relay, hang_up
from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need, until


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
    need("the run is saved", deposit(mesh, 40))
    if "control" not in sys.argv:
        need("it is withdrawn", command(mesh, "withdraw", 1, "--yes"))
    (table := mesh.folder / "corrected.tsv").write_text("scan\tpeptide\n" + "".join(f"{scan}\t{peptide_number(scan)}\n" for scan in range(1, 31)))
    proxy, retries = Proxy((lab := mesh.layout["labs"][0])["deposit_url"].removeprefix("http://")), "retry" in sys.argv
    words = [
        BINARY,
        "deposit",
        mesh.folder / "run.mgf",
        "--identifications",
        table,
        "--prefiltered",
        "--replace=1",
        "--url",
        f"http://{proxy.address}",
        "--token",
        lab["token"],
    ]
    replacing = mesh.spawn([*words, "--retry-for", 60 if retries else 0])
    need("the replacement is held up", proxy.has_held.wait(20))
    proxy.shut()
    need("it is not confirmed", retries or replacing.wait() == 1)
    need("it is called off", command(mesh, "withdraw", 1, "--yes"))
    proxy.is_shut = False
    if retries:
        print("the command exits with", replacing.wait())
    else:
        with socket.create_connection(proxy.target, 20) as late:
            late.sendall(proxy.held)
            print("the late copy gets", late.recv(12).decode())
    time.sleep(11)
    print("the run is searched in", found := searched(mesh))
    if not found:
        need(
            "a command that begins now brings it back",
            command(mesh, "deposit", mesh.folder / "run.mgf", "--identifications", table, "--prefiltered", "--replace=1"),
        )
        until("it is searched", lambda: searched(mesh))
sys.exit(bool(found))
