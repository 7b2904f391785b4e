"""Gives a mesh the history of weeks in seconds: it sends the directory, on each lab's own certificate, the records that the lab would have sent."""
import os
import re
import socket
import ssl
import struct
import sys
import threading
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

from checks.probes.kits.scene import until

NO_BINS = b"\x08" + struct.pack("<II", 12346, 0)
SEALED_NAME = 60  # of a name of up to 32 bytes


def give_up(why):
    print("the scene could not be staged:", why)
    sys.exit(2)


def config_of(node):
    return Path(node["argv"][node["argv"].index("--config") + 1])


def setting(node, key):
    return re.search(rf'^{key} = "(.*)"', config_of(node).read_text(), re.M)[1]


def page(node, path):
    """Empty unless the status is 200."""
    with suppress(OSError):
        return urllib.request.urlopen(node["status_url"] + path, timeout=5).read().decode() or " "
    return ""


def leader_of(mesh):
    is_leading = lambda node: re.search(r"^spectramesh_directory_leading 1", page(node, "/metrics"), re.M)
    return until("a leader", lambda: next(filter(is_leading, mesh.nodes("directory")), None))


def megabytes(node, field="VmRSS"):
    return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) * 1024 / 1e6


def stop(mesh, node):
    """Kills the node, and waits until it has let go of its files and ports."""
    mesh.kill(node)
    for _ in range(500):
        try:
            tasks = list(Path(f"/proc/{node['pid']}/task").iterdir())
            if len(tasks) == 1 and ") Z " in (tasks[0] / "stat").read_text():
                return
        except OSError:
            return
        time.sleep(0.02)


def varint(number):
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out + bytes([number]))


def counted(items):
    items = list(items)
    return varint(len(items)) + b"".join(items)


class AsLab:
    """A lab's connection to the directory: postcard in frames, inside TLS (crates/net/src/rpc.rs, crates/directory/src/protocol.rs)."""
    version = 4

    def __init__(self, node, replica):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(setting(node, "certificate"), setting(node, "key"))
        host, port = setting(replica, "listen").rsplit(":", 1)
        plain = socket.create_connection((host, int(port)), 60)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket, self.calls, self.count, self.first_digest = context.wrap_socket(plain), 0, 0, None
        self.reader = self.socket.makefile("rb")
        self.socket.sendall(struct.pack("<HH", AsLab.version, 2) + b"\x01\x00")
        version, size = struct.unpack("<HH", self.reader.read(4))
        self.reader.read(size)
        if version != AsLab.version:
            AsLab.version = version
            self.__init__(node, replica)

    def send(self, first=1, records=0, retired=(), withdrawn=(), published=0, name=SEALED_NAME):
        """`LabChange::Restore`, which takes 128 records or 2,048 removals at a time."""
        deposits = [os.urandom(32) + varint(name) + os.urandom(name) + b"\xe8\x07" + NO_BINS for _ in range(records)]
        if deposits:
            self.count, self.first_digest = first + records - 1, self.first_digest or deposits[0][:32]
        self.calls += 1
        body = (varint(self.calls) + b"\x00\x00\x07" + varint(first) + counted(deposits) + NO_BINS + counted(map(varint, retired))
                + counted(map(varint, withdrawn)) + b"\x00" + varint(published))
        self.socket.sendall(struct.pack("<I", len(body)) + body)

    def expect_success(self):
        reply = self.reader.read(struct.unpack("<I", self.reader.read(4))[0])
        if reply[next(at for at, byte in enumerate(reply) if byte < 128) + 1]:
            give_up(f"the directory refuses a lab's records: {reply[:200]}")

    def first_page(self):
        self.calls += 1
        body = varint(self.calls) + b"\x03\x00"
        self.socket.sendall(struct.pack("<I", len(body)) + body)
        return self.reader.read(struct.unpack("<I", self.reader.read(4))[0])


def together(labs, **request):
    for lab in labs:
        lab.send(**request)
    for lab in labs:
        lab.expect_success()


def record(labs, first, last, **options):
    """Each lab records and publishes the deposits with these numbers."""
    for start in range(first, last + 1, 128):
        count = min(128, last + 1 - start)
        together(labs, first=start, records=count, published=start + count - 1, **options)


def one_more(labs, name=0):
    """Each lab records one deposit, which takes an entry of the log. A call that changes nothing need not."""
    record(labs, labs[0].count + 1, labs[0].count + 1, name=name)


def remove(labs, first, last, how="withdrawn"):
    for start in range(first, last + 1, 2048):
        together(labs, **{how: range(start, min(start + 2048, last + 1))})


def age(mesh, nodes, first, last, how="withdrawn", restart=True, **options):
    """Afterwards these labs run as if they had made the deposits with these numbers, and taken each back again."""
    for node in nodes:
        stop(mesh, node)
    leader = leader_of(mesh)
    labs = [AsLab(node, leader) for node in nodes]
    record(labs, first, last, **options)
    remove(labs, first, last, how)
    if not restart:
        return
    for node in nodes:
        mesh.restart(node)
    until("the labs are healthy again", lambda: all(page(node, "/healthz") for node in nodes), 90)


def behind_slow_link(replica, bytes_per_s):
    """For a replica that is stopped: from its next start, it receives no faster than this. Returns [the bytes that it has been sent]."""
    host, port = (address := setting(replica, "listen")).rsplit(":", 1)
    with socket.create_server((host, 0)) as spare:
        inner, carried = spare.getsockname(), [0]
    config_of(replica).write_text(config_of(replica).read_text().replace(f'\nlisten = "{address}"', f'\nlisten = "{host}:{inner[1]}"'))

    def pump(source, sink, is_slow):
        with suppress(OSError):
            while data := source.recv(1 << 15):
                sink.sendall(data)
                if is_slow:
                    carried[0] += len(data)
                    time.sleep(len(data) / bytes_per_s)
        for each in (source, sink):
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def accept(listener):
        while near := listener.accept()[0]:
            try:
                far = socket.create_connection(inner)
            except OSError:
                near.close()
                continue
            for arguments in ((near, far, True), (far, near, False)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=arguments, daemon=True).start()

    threading.Thread(target=accept, args=[socket.create_server((host, int(port)))], daemon=True).start()
    return carried
