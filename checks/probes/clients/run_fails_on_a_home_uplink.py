"""CLI-4: "`search` handles any number of spectra, retries and fails over".

A researcher whose uplink carries 10 Mbit/s (MBIT) searches 2,000 spectra of 600 peaks with the default options, in an idle mesh. The bytes need about
12 s, and are as many as real Orbitrap spectra take. The run must end complete within two minutes. With CONTROL=1 the uplink carries 500 Mbit/s."""
import os
import socket
import subprocess
import threading
import time
from contextlib import suppress
from checks.harness.bulk_spectra import write_mgf
from checks.harness.machine import BINARY, CONTROL
from checks.harness.scene import staged
from checks.harness.users import await_complete
from checks.harness.verdict import judge

BYTES_PER_S = (500 if CONTROL else float(os.environ.get("MBIT", 10))) * 1e6 / 8


def uplink(target, carried):
    """A proxy whose connections share one rate on the way up, and none on the way down."""
    listener, lock, free = socket.create_server(("127.0.0.1", 0)), threading.Lock(), [0]
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)

    def carry(source, sink, is_up):
        with suppress(OSError):
            while piece := source.recv(16384):
                if is_up:
                    with lock:
                        due = free[0] = max(free[0], time.monotonic() - 0.01) + len(piece) / BYTES_PER_S
                        carried[0] += len(piece)
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(piece)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(target.rsplit(":", 1)[1])))
            for way in ((near, far, True), (far, near, False)):
                threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def a_run_gets_through():
    with staged("--labs", 4, "--spectra-per-lab", 20000) as mesh:
        await_complete(mesh)
        run, carried, began = write_mgf(mesh.folder / "run.mgf", 2000, peaks=600, annotated=False), [0], time.monotonic()
        done = subprocess.run(
            [
                BINARY,
                "search",
                run,
                "-o",
                mesh.folder / "hits.tsv",
                "--url",
                uplink(mesh.layout["gateways"][0], carried),
                "--token",
                mesh.token(0),
                *os.environ.get("FLAGS", "").split(),
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=120,
        )
        print(f"exit {done.returncode} after {time.monotonic() - began:.0f} s, with {carried[0] / 1e6:.0f} MB sent: {done.stdout[-500:]}")
        if done.returncode or "PARTIAL" in done.stdout:
            return "the run failed" if done.returncode else "the run is partial"


judge(a_run_gets_through)
