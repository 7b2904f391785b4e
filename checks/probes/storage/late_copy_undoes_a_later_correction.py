"""promises.md: "A search that starts 10 s after a correction is confirmed uses it." context.md: "If it fails, it may still take effect, so repeat it."

The first node of three is paused just as `lab context` gives eight deposits a disease. The command goes on at another node, and exits with 0. Then a second
command removes the disease, and exits with 0. When the node wakes, the disease must stay removed. The relay only times the pause. With the argument
`control` the node is paused after the first command."""
import signal
import socket
import sys
import threading
import time
from contextlib import suppress

from checks.harness.launcher import run
from checks.harness.nodes import until_healthy, url
from checks.harness.ports import address_of, split
from checks.harness.processes import send_signal
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, until

NUMBERS = range(1, 9)


def pump(source, sink, node):
    with suppress(OSError):
        while data := source.recv(65536):
            if data.startswith((b"PUT ", b"PATCH ")) and "control" not in sys.argv:
                send_signal(node["pid"], signal.SIGSTOP)
                time.sleep(0.2)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def relay(listener, node):
    for _ in range(40):
        ends = listener.accept()[0], socket.create_connection(split(url(node).removeprefix("http://")))
        for source, sink in (ends, ends[::-1]):
            threading.Thread(target=pump, args=(source, sink, node), daemon=True).start()


def with_disease(mesh):
    search = lambda: mesh.search([spectrum_of(peptide_number(it)) for it in NUMBERS], where={"tissue": ["plasma"]}, deadline_ms=3000)[1] or {}
    shown = until("hits have contexts", lambda: search().get("deposits"))["lab-0000"]
    return [number for number in NUMBERS if shown.get(str(number)) != {"tissue": "plasma"}]


with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    (node, *others), listener = mesh.nodes("lab"), socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=relay, args=(listener, node), daemon=True).start()
    for number in NUMBERS:
        until("a deposit", lambda number=number: mesh.at_lab(0, "/v1/deposits?name=a.mgf&tissue=plasma", library([number]).encode())[0] in (200, 201))
    correct = lambda disease, *urls: (
        run("lab", "context", *NUMBERS, "--disease", disease, "--url", ",".join(urls), "--token", mesh.layout["labs"][0]["token"]).returncode
    )
    try:
        need("the first command succeeds", correct("Ebola", "http://" + address_of(listener), *map(url, others)) == 0)
        send_signal(node["pid"], signal.SIGSTOP)
        need("the second command succeeds", correct("", *map(url, others)) == 0)
        time.sleep(11)
        print("11 s after the second command, hits show the disease for deposits", before := with_disease(mesh))
    finally:
        send_signal(node["pid"], signal.SIGCONT)
    until_healthy(node)
    time.sleep(11)
    print("11 s after the node has woken, for", after := with_disease(mesh))
sys.exit(bool(before or after))
