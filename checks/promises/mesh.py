"""A mesh from `spectramesh up`, with labs of one, two and three nodes, whose processes, disks and clocks are in our hands."""
import json
import multiprocessing
import os
import re
import resource
import shutil
import signal
import struct
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

from ..harness.launcher import NamedMesh
from ..harness.nodes import config_path, configure_tls, setting, witness_of
from ..harness.ports import first_of_low_ports
from .proxy import proxy
from .wire import call

RESEARCHERS, GUESTS = 64, 32  # Guests have tokens only to lose them.
SYNCED = "user.synced"


def overwrite(path, content):
    """In place, because running nodes have the file mapped."""
    file = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.write(file, content)
    os.close(file)


def copy_as_synced(source, target):
    shutil.copy(source, target)
    os.setxattr(target, SYNCED, struct.pack("q", os.path.getsize(target)))


class Mesh(NamedMesh):
    def __init__(self, binary, folder, labs, cores, flags):
        super().__init__(binary, folder, folder / "logs")
        self.cores, self.proxy = cores, None
        # A child's id stays its own until it is reaped. The lock keeps one thread from reaping it while another uses the id.
        self.lock, self.started, self.is_stopped = threading.RLock(), {}, False
        self.starts = []  # (time, node, binary)
        self.shifts, sources = {}, [Path(__file__).with_name(name) for name in ("disk.c", "clock.c")]
        for name in ("odds", "clocks"):
            (folder / name).mkdir()
        subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", folder / "disk.so", *sources, "-ldl", "-pthread"], check=True)
        self.port = first_of_low_ports(500)
        self.launch(["--labs", labs, "--lab-replicas", 3, "--researchers", RESEARCHERS + GUESTS, "--network-faults", "--base-port", self.port, *flags])

    def arrange(self, tls):
        file, described = self.await_layout(), self.folder / "mesh" / "mesh.json"
        # `up` stops its own nodes, and we start them again as our children. The commands need the file that it takes away.
        super().stop()
        described.write_text(json.dumps({**file, "nodes": [{**node, "pid": 0} for node in file["nodes"]]}))
        self.links, self.spare_keys, ports, labs, peer_at = [], {}, [], {}, {}
        # docs/guide/deposits.md: to change the number of nodes, change `peers` at all and restart them before the next deposit.
        for place, lab in enumerate(file["labs"]):
            nodes = [name for name, node in self.nodes.items() if node.get("lab") == lab["name"]]
            texts = {name: Path(self.nodes[name]["argv"][-1]).read_text() for name in nodes}
            kept, is_proxied = nodes[:place % 3 + 1], place // 3 % 2 == 0
            for name in kept:
                for callers in Path(self.nodes[name]["data_dir"], "peers.json"), Path(self.nodes[name]["argv"][-1]).with_name("policy.toml.peers"):
                    callers.unlink(missing_ok=True)  # As if the lab had never had more nodes.
                peers = []
                for peer in kept:
                    port = int(re.search(r'peer_listen = ".*:(\d+)"', texts[peer])[1])
                    if peer != name and is_proxied:
                        self.links.append((name, peer))
                        ports.append((self.port + 400 + len(ports), port))
                    peers += [f"127.0.0.1:{ports[-1][0] if is_proxied else port}"] if peer != name else []
                peer_at.update(zip(peers, (peer for peer in kept if peer != name)))
                text = re.sub(r"(?m)^peers = \[[^\]]*\]", "peers = " + json.dumps(peers), texts[name])
                Path(self.nodes[name]["argv"][-1]).write_text(text if peers else re.sub(r"(?m)^(peers|peer_listen) = .*\n", "", text))
            self.spare_keys[lab["name"]] = {name: Path(self.nodes.pop(name)["argv"][-1]).parent for name in nodes[len(kept):]}
            labs[lab["name"]] = {"token": lab["token"], "nodes": kept}
        if tls:
            configure_tls(self.nodes[self.named("gateway")[0]])
        self.cut_links, self.rejected_links = (multiprocessing.RawArray("b", len(ports)) for _ in range(2))
        self.proxy = multiprocessing.Process(target=proxy, args=(ports, self.cut_links, self.rejected_links, os.getpid()), daemon=True)
        self.proxy.start()
        for name in self.nodes:
            self.set_disk(name)
            self.shift_clocks(name)
            self.start(name)
        self.guests = file["researchers"][RESEARCHERS:]
        self.layout = {"labs": labs, "peer_at": peer_at, "tokens": [each["token"] for each in file["researchers"][:RESEARCHERS]],
                       "urls": {name: node["status_url"] for name, node in self.nodes.items()},
                       "roles": {name: node["role"] for name, node in self.nodes.items()},
                       "gateways": {name: self.nodes[name]["status_url"] for name in self.named("gateway")}}

    def config(self, name):
        return config_path(self.nodes[name])

    def setting(self, name, key):
        """Always a list."""
        return value if isinstance(value := setting(self.nodes[name], key), list) else [value]

    def spawn(self, argv, name):
        shims = {"LD_PRELOAD": self.folder / "disk.so", "CHECK_DISK": self.folder / "odds" / name, "CHECK_CLOCK": self.folder / "clocks" / name}
        return super().spawn(["taskset", "-c", ",".join(map(str, self.cores)), *argv], name, {**os.environ, **shims})

    def set_disk(self, name, slow=20, slow_ms=20, fail=0, crash=0, fail_unlink=0):
        """See disk.c. Even a sound disk is a little slow now and then, which widens races."""
        overwrite(self.folder / "odds" / name, struct.pack("5i", slow, slow_ms, fail, crash, fail_unlink))

    def shift_clocks(self, name, monotonic=0, wall=0):
        """By so many seconds more: see clock.c. The shifts outlast a restart of the node."""
        self.shifts[name] = shifts = [old + round(new * 1e9) for old, new in zip(self.shifts.get(name, (0, 0)), (monotonic, wall))]
        overwrite(self.folder / "clocks" / name, struct.pack("2q", *shifts))

    def lose_unsynced(self, name):
        """Cuts every file of a dead node back to the length that disk.c saw synced."""
        for path in Path(self.nodes[name]["data_dir"]).rglob("*"):
            if path.is_file():
                synced = struct.unpack("q", os.getxattr(path, SYNCED))[0] if SYNCED in os.listxattr(path) else 0
                if synced < path.stat().st_size:
                    os.truncate(path, synced)

    def witness(self, name):
        """Nothing for any node but a running replica that keeps one."""
        with suppress(StopIteration, OSError):
            return self.touch(name, lambda pid: witness_of({"pid": pid}))

    def resident_mb(self, name):
        return (self.touch(name, lambda pid: int(Path(f"/proc/{pid}/statm").read_text().split()[1])) or 0) * resource.getpagesize() >> 20

    def is_alive(self, name):
        with self.lock:
            return name in self.children and self.children[name].poll() is None

    def is_dying(self, name):
        """A killed process lasts until its threads are back from the disk, which can take seconds."""
        status = self.touch(name, lambda pid: Path(f"/proc/{pid}/status").read_text())
        return bool(status and int(re.search(r"ShdPnd:\s*(\w+)", status)[1], 16) >> (signal.SIGKILL - 1) & 1)

    def touch(self, name, act):
        """The only way to a node's process id."""
        with self.lock, suppress(ProcessLookupError):
            return self.is_alive(name) and act(self.children[name].pid)

    def signal(self, name, number):
        self.touch(name, lambda pid: os.kill(pid, number))

    def limit_files(self, name, size):
        self.touch(name, lambda pid: resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY)))

    def pin(self, name, cores):
        for thread in self.touch(name, lambda pid: os.listdir(f"/proc/{pid}/task")) or ():
            self.touch(name, lambda pid: os.path.exists(f"/proc/{pid}/task/{thread}") and os.sched_setaffinity(int(thread), cores))

    def has_odds(self, name):
        """Whether disk.c is at work in it. A static binary would ignore it."""
        return self.touch(name, lambda pid: str(self.folder / "odds" / name) in Path(f"/proc/{pid}/maps").read_text())

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        while self.is_alive(name):
            time.sleep(0.003)

    def start(self, name, argv=None):
        self.starts.append((time.time(), name, (argv or self.nodes[name]["argv"])[0]))
        child = self.spawn(argv or self.nodes[name]["argv"], name)
        with self.lock:
            self.children[name], self.started[name] = child, time.time()
        if self.is_stopped:  # A fault was still under way.
            self.kill(name)
            raise SystemExit

    def health(self, name):
        return call(self.nodes[name]["status_url"], "GET", "/healthz", timeout=1.5)

    def command(self, *words, folder=None):
        try:
            return super().command(*words, folder=folder)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(words, -1, "", "no end in 60 s")

    def stop(self):
        self.is_stopped = True
        for name in list(self.children):
            self.kill(name)
        super().stop()
        if self.proxy:
            self.proxy.kill()
