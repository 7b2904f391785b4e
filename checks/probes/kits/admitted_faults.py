"""What the probes of long-admitted faults share: a link to break or narrow, a steady load, and a node's settings and metrics."""
import json
import os
import queue
import re
import socket
import sys
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path

from checks.probes.kits.scene import noise, until


def unstaged(why):
    print("the scene could not be staged:", why)
    sys.exit(2)


def named(mesh, prefix):
    return [node for node in mesh.layout["nodes"] if node["name"].startswith(prefix)]


def text_of(node, path):
    """(status, text) of /healthz or /metrics; the status is 0 if no reply came."""
    try:
        reply = urllib.request.urlopen(node["status_url"] + path, timeout=3)
    except urllib.error.HTTPError as error:
        reply = error
    except OSError:
        return 0, ""
    return reply.status, reply.read().decode()


def metric(node, name):
    found = re.search(rf"^spectramesh_{name} (\S+)$", text_of(node, "/metrics")[1], re.M)
    return found and float(found[1])


def setting(node, key):
    return json.loads(re.search(rf"^{key} = (.*)$", Path(node["argv"][-1]).read_text(), re.M)[1])


def stop(mesh, node):
    mesh.kill(node)
    until("the node has ended", lambda: text_of(node, "/healthz")[0] == 0)


def reconfigure(mesh, node, **settings):
    """Restarts a node with other settings, and does not wait for it."""
    stop(mesh, node)
    path = Path(node["argv"][-1])
    text = path.read_text()
    for key, value in settings.items():
        text = re.sub(rf"^{key} = .*$", f"{key} = {json.dumps(value)}", text, flags=re.M)
    path.write_text(text)
    mesh.restart(node)


def well(*nodes):
    until("the nodes are healthy", lambda: all(text_of(node, "/healthz")[0] == 200 for node in nodes))


def set_faults(mesh, text=""):
    (mesh.folder / "faults.new").write_text(text)
    os.replace(mesh.folder / "faults.new", mesh.folder / "faults.toml")


def cut(one, other):
    one, other = (json.dumps([node["name"] for node in side]) for side in (one, other))
    return f"[[cuts]]\nfrom = {one}\nto = {other}\n[[cuts]]\nfrom = {other}\nto = {one}\n"


def slow_link(nodes, mbit_per_s):
    return f"[[slow_links]]\nnodes = {json.dumps([node['name'] for node in nodes])}\nmbit_per_s = {mbit_per_s}\n"


class Link:
    """A way to `target` that can be narrowed or lengthened, can drop all in silence, or can reject it as a firewall does."""

    def __init__(self, target):
        host, port = target.split(":")
        self.target, self.listener, self.sockets = (host, int(port)), socket.create_server(("127.0.0.1", 0)), []
        self.address = "127.0.0.1:%d" % self.listener.getsockname()[1]
        self.drops, self.bytes_per_s, self.round_trip, self.carried = False, None, 0, 0
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            try:
                near = self.listener.accept()[0]
            except OSError:
                return
            try:
                far = socket.create_connection(self.target)
            except OSError:
                near.close()
                continue
            self.sockets += [near, far]
            for source, sink in [(near, far), (far, near)]:
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=(source, sink), daemon=True).start()

    def pump(self, source, sink):
        on_the_way = queue.Queue(256)

        def deliver():
            with suppress(OSError):
                while (piece := on_the_way.get())[1]:
                    time.sleep(max(0, piece[0] - time.monotonic()))
                    sink.sendall(piece[1])
                    self.carried += len(piece[1])
            with suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)

        threading.Thread(target=deliver, daemon=True).start()
        with suppress(OSError):
            while data := source.recv(8192):
                while self.drops:
                    time.sleep(0.05)
                time.sleep(len(data) / self.bytes_per_s if self.bytes_per_s else 0)
                on_the_way.put((time.monotonic() + self.round_trip / 2, data))
        on_the_way.put((0, b""))

    def reject(self):
        """From now on, open connections carry nothing, and new ones are refused."""
        self.drops = True
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()


@contextmanager
def load(mesh, batches_per_s, spectra, seconds=110):
    """Standard batches from all researchers but the first, in turn. Gives a growing list of (sent, wait, status, missing)."""
    seen, done, batches = [], threading.Event(), [noise(spectra) for _ in range(8)]
    researchers = len(mesh.layout["researchers"]) - 1

    def ask(number):
        sent = time.monotonic()
        status, answer = mesh.search(batches[number % 8], researcher=1 + number % researchers)
        seen.append((sent, time.monotonic() - sent, status, answer["coverage"]["missing"] if status == 200 and answer else {}))

    def offer():
        start = time.monotonic()
        for number in range(int(seconds * batches_per_s)):
            if done.wait(max(0, start + number / batches_per_s - time.monotonic())):
                return
            threading.Thread(target=ask, args=(number,), daemon=True).start()

    threading.Thread(target=offer, daemon=True).start()
    try:
        yield seen
    finally:
        done.set()


def outcomes(seen, start, end):
    """How many of the batches that were sent in that time were complete, refused, or lacked a lab."""
    return Counter("complete" if status == 200 and not missing else "partial" if status == 200 else "refused"
                   for sent, _, status, missing in list(seen) if start <= sent < end)
