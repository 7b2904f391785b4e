"""deposits.md: an upload ends only if it "was interrupted, was silent for 20 s, or fell below 8 KB/s". searching.md: "after any failure just repeat the
command". On a steady line of 12 KB/s with ordinary packets and small buffers, `deposit` of 0.8 MB breaks off its own upload twice, and gives up. Nothing is
saved, however often it is repeated. With `tunnel` the line has 60 KB/s and loopback's buffers, as behind `ssh -L`, and the file 3.7 MB. With `control`,
plain HTTP sends the same file over the same line. It takes about a minute."""
import socket
import sys
import time

from checks.harness.client import call
from checks.harness.launcher import run
from checks.harness.relays import SharedLink
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed

rate, entries = (60_000, 12_000) if "tunnel" in sys.argv else (12_000, 2_500)
with staged("--labs", 1) as mesh:
    lab, began = mesh.layout["labs"][0], time.monotonic()
    line = SharedLink(lab["deposit_url"].removeprefix("http://"), rate)
    if "tunnel" not in sys.argv:
        line.listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        line.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    (file := mesh.folder / "library.mgf").write_text(library(range(entries)))
    if "control" in sys.argv:
        has_receipt = call(f"http://{line.address}/v1/deposits?name=library.mgf", lab["token"], file.read_bytes(), timeout=200)[0] in (200, 201)
    else:
        done = run("deposit", file, "--url", f"http://{line.address}", "--token", lab["token"])
        print(done.stdout, done.stderr)
        has_receipt = done.returncode == 0
    print(f"after {time.monotonic() - began:.0f} s, the line has carried {line.carried} bytes, and the lab has {len(listed(mesh))} deposits")
sys.exit(not has_receipt)
