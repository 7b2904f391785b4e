"""What the probes of the directory share: its replicas' health, their files, and a caller that speaks their wire format."""
import os
import re
import socket
import ssl
import struct
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path

from checks.probes.kits.scene import BINARY, until


def give_up(why):
    print("the scene could not be staged:", why)
    sys.exit(2)


# ---- replicas

def config_of(node):
    return Path(node["argv"][node["argv"].index("--config") + 1])


def setting(node, key):
    return re.search(rf'^{key} = "(.*)"', config_of(node).read_text(), re.M)[1]


def fetch(node, path):
    try:
        reply = urllib.request.urlopen(f"http://{setting(node, 'status_listen')}{path}", timeout=2)
    except urllib.error.HTTPError as error:
        reply = error
    except OSError:
        return 0, ""
    with suppress(OSError):
        return reply.status, reply.read().decode()
    return 0, ""


def is_well(node):
    return fetch(node, "/healthz")[0] == 200


def metric(node, name):
    found = re.search(rf"^spectramesh_directory_{name} (\S+)", fetch(node, "/metrics")[1], re.M)
    return int(float(found[1])) if found else 0


def leader_of(replicas):
    return until("a leader", lambda: next((node for node in replicas if metric(node, "leading")), None))


def all_well(replicas, seconds=40):
    until("every replica serves", lambda: all(map(is_well, replicas)), seconds)


def within(seconds, test, pause=0.3):
    """Whether `test` gives something in time."""
    end = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < end:
        time.sleep(pause)
    return found


def resident_mb(node):
    with suppress(OSError, TypeError):
        return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) // 1024
    return 0


def disk_mb(node):
    total = 0
    for path in Path(node["data_dir"]).rglob("*"):
        with suppress(OSError):
            total += path.stat().st_size
    return total >> 20


def stop(mesh, node):
    """Kills the node, and waits until it has let go of its files and ports."""
    mesh.kill(node)

    def is_gone():
        with suppress(OSError):
            tasks = list(Path(f"/proc/{node['pid']}/task").iterdir())
            return len(tasks) == 1 and ") Z " in (tasks[0] / "stat").read_text()
        return True
    within(20, is_gone, 0.02)


def start(mesh, node, **environment):
    with open(config_of(node).with_name("node.log"), "a") as log:
        mesh.started.append(subprocess.Popen(node["argv"], stdout=log, stderr=log, env={**os.environ, **environment}))
    node["pid"] = mesh.started[-1].pid


def admin(folder, *arguments):
    return subprocess.run([BINARY, "admin", *map(str, arguments), "--mesh", folder], capture_output=True, text=True)


# ---- the wire: postcard in frames, inside TLS (crates/net/src/handshake.rs and rpc.rs, crates/directory/src/protocol.rs)

def varint(number):
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out + bytes([number]))


def counted(items):
    items = list(items)
    return varint(len(items)) + b"".join(items)


def sized(data):
    return varint(len(data)) + data


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def number(self):
        value = shift = 0
        while True:
            byte = self.data[self.at]
            self.at += 1
            value |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return value

    def take(self, count):
        self.at += count
        return self.data[self.at - count:self.at]


NO_BINS = sized(struct.pack("<II", 12346, 0))
# Roaring's own encoding of six full containers, as runs.
ALL_BINS = sized(struct.pack("<IB", 12347 | 5 << 16, 63) + b"".join(struct.pack("<HH", key, 65535) for key in range(6))
                 + bytes(4 * 6) + struct.pack("<HHH", 1, 0, 65535) * 6)


def new_deposit(digest, name=b"", bins=NO_BINS):
    return digest + sized(name) + varint(1) + bins


def for_lab(change):
    return b"\x00\x00" + change


def record(deposit):
    return for_lab(b"\x05" + deposit)


def publish(count):
    return for_lab(b"\x06" + varint(count))


def restore(first=1, deposits=(), bins=NO_BINS, retired=(), withdrawn=(), published=0):
    return for_lab(b"\x07" + varint(first) + counted(deposits) + bins + counted(map(varint, retired))
                   + counted(map(varint, withdrawn)) + b"\x00" + varint(published))


def deposit_page(after):
    return b"\x03" + varint(after)


class Caller:
    """A connection to a replica, on the certificate in the folder `keys`."""
    version = 4

    def __init__(self, keys, address, timeout=20):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(Path(keys) / "node.pem", Path(keys) / "node.key")
        host, port = address.rsplit(":", 1)
        plain = socket.create_connection((host, int(port)), timeout)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket, self.calls = context.wrap_socket(plain), 0
        self.reader = self.socket.makefile("rb")
        self.socket.sendall(struct.pack("<HH", Caller.version, 2) + b"\x01\x00")
        version, size = struct.unpack("<HH", self.exactly(4))
        welcome = self.exactly(size)
        if version != Caller.version:
            Caller.version = version
            return self.__init__(keys, address, timeout)
        if welcome[0]:
            raise ConnectionRefusedError(welcome[2:].decode(errors="replace"))

    def exactly(self, count):
        data = self.reader.read(count)
        if len(data) < count:
            raise ConnectionResetError("the replica hung up")
        return data

    def send(self, *requests):
        frames = []
        for request in requests:
            self.calls += 1
            body = varint(self.calls) + request
            frames.append(struct.pack("<I", len(body)) + body)
        self.socket.sendall(b"".join(frames))

    def receive(self):
        """(whether the call succeeded, the rest of its reply)"""
        reply = Reader(self.exactly(struct.unpack("<I", self.exactly(4))[0]))
        reply.number()
        return reply.number() == 0, reply

    def call(self, request):
        self.send(request)
        return self.receive()

    def repeat(self, requests, at_once=16):
        """Makes the calls, so many at a time, and counts those that succeed."""
        requests, good = list(requests), 0
        for start in range(0, len(requests), at_once):
            self.send(*(some := requests[start:start + at_once]))
            good += sum(self.receive()[0] for _ in some)
        return good

    def close(self):
        self.reader.close()
        self.socket.close()


def caller(mesh, name, replica, **options):
    return Caller(mesh.folder / "nodes" / name, setting(replica, "listen"), **options)


# ---- a port that can be closed

class Door:
    """Forwards connections from `address` to `target`, until it is shut."""

    def __init__(self, target, address):
        split = lambda text: (text.rsplit(":", 1)[0], int(text.rsplit(":", 1)[1]))
        self.target, self.is_open, self.sockets = split(target), True, []
        self.listener = socket.create_server(split(address))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            try:
                if not self.is_open:
                    raise ConnectionRefusedError
                far = socket.create_connection(self.target)
            except OSError:
                near.close()
                continue
            self.sockets += [near, far]
            for source, sink in ((near, far), (far, near)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=(source, sink), daemon=True).start()

    def pump(self, source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        for each in (source, sink):
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def shut(self):
        self.is_open = False
        for each in self.sockets:
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
