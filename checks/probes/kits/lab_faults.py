"""What the probes of a lab's storage and replication share: stopping nodes, slow or closed links, files that a node may not touch."""
import ctypes
import json
import os
import random
import re
import resource
import signal
import socket
import subprocess
import threading
import time
import tomllib
import urllib.request
from contextlib import suppress
from pathlib import Path

from checks.probes.kits.scene import call, entry, until


def config_path(node):
    return Path(node["argv"][node["argv"].index("--config") + 1])


def config(node):
    return tomllib.loads(config_path(node).read_text())


def reconfigure(node, old, new):
    text = config_path(node).read_text()
    assert old in text, (old, text)
    config_path(node).write_text(text.replace(old, new))


def configure(node, key, value):
    """Replaces one setting, which may be a list of several lines."""
    text, count = re.subn(rf"^{key} = (\[[^\]]*\]|.*)$", f"{key} = {json.dumps(value)}", config_path(node).read_text(), flags=re.M)
    assert count == 1, key
    config_path(node).write_text(text)


def url(node):
    return "http://" + next(iter(config(node)["role"].values()))["http_listen"]


def health(node):
    """(status, text) of /healthz."""
    try:
        reply = urllib.request.urlopen(url(node) + "/healthz", timeout=3)
    except urllib.error.HTTPError as error:
        reply = error
    except OSError:
        return 0, ""
    return reply.status, reply.read().decode().strip()


def is_gone(pid):
    try:
        return all(Path(f"/proc/{pid}/task/{task}/stat").read_text().rsplit(") ", 1)[1][0] == "Z" for task in os.listdir(f"/proc/{pid}/task"))
    except OSError:
        return not Path(f"/proc/{pid}").exists()


def stop(mesh, *nodes):
    for node in nodes:
        mesh.kill(node)
    for node in nodes:
        until("the node has stopped", lambda: is_gone(node["pid"]))


def obey_permissions():
    """Even a process of root's then gets EACCES where the mode of a file says so."""
    for capability in (1, 2):  # CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH
        ctypes.CDLL(None).prctl(24, capability, 0, 0, 0)  # PR_CAPBSET_DROP


def start(mesh, node, env=None, before=obey_permissions):
    """Starts a node again. Its log goes to `log_of`."""
    with open(mesh.folder / f"{node['name']}.restarted.log", "ab") as log:
        process = subprocess.Popen(node["argv"], stdout=log, stderr=log, preexec_fn=before, env={**os.environ, **(env or {})})
    mesh.started.append(process)
    node["pid"] = process.pid
    return process


def log_of(mesh, node):
    return (mesh.folder / f"{node['name']}.restarted.log").read_text()


def until_healthy(*nodes):
    for node in nodes:
        until(f"{node['name']} is healthy", lambda: health(node)[0] == 200)


def within(seconds, test):
    """Whether `test` gives something in that time."""
    end = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < end:
        time.sleep(0.3)
    return found


def at_node(mesh, node, path, body=None, method=None, timeout=30):
    token = next(lab["token"] for lab in mesh.layout["labs"] if lab["name"] == node["lab"])
    return call(url(node) + path, token, body, method, timeout)


def library(spectra, peaks=200, seed=1):
    """An MGF whose copy in `log/` takes about 7 bytes a peak."""
    rng = random.Random(seed)
    lists = ["".join(f"{rng.uniform(150, 1800):.5f} {rng.uniform(1, 1e6):.2f}\n" for _ in range(peaks)) for _ in range(64)]
    one = "BEGIN IONS\nPEPMASS={:.4f}\nCHARGE=2+\nSEQ=SAMPLERK\n{}END IONS\n"
    return "".join(one.format(466.25 + rng.uniform(-1, 1), lists[nth % 64]) for nth in range(spectra)).encode()


class Link:
    """A TCP relay on loopback. All its connections share `bytes_per_s` in each direction, and each burst towards the target waits `delay_s`.
    After `close`, it refuses connections."""

    def __init__(self, target, bytes_per_s=None, delay_s=0):
        self.delay_s = delay_s
        host, port = target.rsplit(":", 1)
        self.target, self.rate, self.sockets, self.carried = (host, int(port)), bytes_per_s, set(), 0
        self.lock, self.free_at = threading.Lock(), [0, 0]
        self.listener = socket.socket()
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        self.listener.bind(("127.0.0.1", 0))
        self.listener.listen(128)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with suppress(OSError):
            while True:
                near = self.listener.accept()[0]
                try:
                    far = socket.create_connection(self.target)
                except OSError:
                    near.close()
                    continue
                for end in (near, far):
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.sockets |= {near, far}
                for way, ends in enumerate([(near, far), (far, near)]):
                    threading.Thread(target=self.carry, args=(way, *ends), daemon=True).start()

    def carry(self, way, source, sink):
        try:
            while piece := source.recv(8192):
                self.carried += len(piece)
                time.sleep(0 if way else self.delay_s)
                if self.rate:
                    with self.lock:
                        due = self.free_at[way] = max(self.free_at[way], time.monotonic() - 0.02) + len(piece) / self.rate
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(piece)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            self.reset(source, sink)

    @staticmethod
    def reset(*sockets):
        for one in sockets:
            with suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)
            one.close()

    def close(self):
        self.reset(self.listener, *list(self.sockets))


def peptide_entry(nth):
    """(peptide, precursor, MGF) of a deposit of one spectrum, with a peptide of its own."""
    masses = {"A": 71.03711, "V": 99.06841, "D": 115.02694, "E": 129.04259, "F": 147.06841, "Y": 163.06333, "W": 186.07931, "H": 137.05891, "T": 101.04768, "N": 114.04293}
    peptide = "".join("AVDEFYWHTN"[int(digit)] for digit in f"{nth:06}")
    precursor = round((sum(map(masses.get, peptide)) + 2 * 113.08406 + 128.09496 + 18.01056) / 2 + 1.00728 + (nth * 0.037) % 1.5, 4)
    return f"LL{peptide}K", precursor, entry(f"LL{peptide}K", precursor)


def room_for(bytes_per_file):
    """For `start`: a disk on which no file can grow beyond this size."""
    def before():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (bytes_per_file, bytes_per_file))
    return before
