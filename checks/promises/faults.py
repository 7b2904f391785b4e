"""Faults, all within what the mesh promises to survive.

A fault's entry has its `kind`, its `nodes`, its `start` and `end`, and the `firm` span in which it was surely in force.
A spoilt disk's fault ends when the disk is repaired. Other faults may strike that node and its peers meanwhile.
"""
import json
import os
import random
import resource
import shutil
import signal
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from .curators import Curator
from .mesh import copy_as_synced

PLAIN = ["kill", "kill", "term", "pause", "pause", "crash_loop", "stutter", "throttle", "slow_then_pause", "cut", "deaf", "mute", "half_cut", "reset", "slow_link"]
DISK_STEPS = ["slow_disk", "failing_disk", "failing_then_kill", "crash_at_a_step", "crash_at_a_step"]
CLOCKS = ["freeze", "clock_leap", "wall_jump"]
HOLDS = [0.1, 0.5, 1.5, 3, 3, 6, 9.5, 13]


class Faults:
    def __init__(self, mesh, record, shared, seed, limit):
        self.mesh, self.record, self.shared, self.limit = mesh, record, shared, limit
        self.rng, self.operator = random.Random(f"faults {seed}"), Curator(mesh.layout, record)
        self.labs = {lab: about["nodes"] for lab, about in mesh.layout["labs"].items()}
        self.replicas, self.gateways, self.aggregators = (mesh.named(role) for role in ("directory", "gateway", "aggregator"))
        self.busy = {name: threading.Lock() for name in mesh.nodes}
        self.disks = {group: threading.Lock() for group in [*self.labs, "directory", "gateway", "aggregator"]}
        self.network, self.cuts, self.resets, self.slow_links = threading.Lock(), [], [], []
        self.threads, self.old_directory, self.copied_at, self.departed = [], None, {}, []
        self.minority = len(self.replicas) // 2
        for name in mesh.nodes:
            self.back_up(name)

    # Plumbing.

    def spawn(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception:
                self.record.note("own_error", what=traceback.format_exc())
        thread = threading.Thread(target=guarded)
        thread.start()
        self.threads.append(thread)

    def join(self):
        while self.threads:
            self.threads.pop().join()

    def own(self):
        return random.Random(self.rng.random())

    def load(self, share, hurried=6, large=0.3, target=-1):
        """The main load, as a share of what the mesh carried without faults."""
        self.shared.rate.value, self.shared.hurried.value, self.shared.large.value, self.shared.target.value = share * self.limit, hurried, large, target
        self.record.note("load", share=share, pressed=hurried > 20 or large > 1)

    @contextmanager
    def fault(self, kind, nodes, **more):
        entry = {"kind": kind, "nodes": list(nodes), "start": time.time(), "firm": None, **more}
        for name in nodes if more.get("disk") else []:
            self.record.note_lost_disk(name)
        try:
            yield entry
        finally:
            self.record.note("fault", end=time.time(), **entry)

    @contextmanager
    def holding(self, nodes):
        with ExitStack() as stack:
            for name in sorted(nodes):
                stack.enter_context(self.busy[name])
                self.revive(name)
            yield

    def revive(self, name):
        if not self.mesh.is_alive(name):
            with self.fault("kill", [name], restarts=True):
                self.record.note("death", node=name, code=getattr(self.mesh.children.get(name), "returncode", None))
                self.mesh.start(name)

    def restart_on_bad_disk(self, name, kind, since):
        """disk.c may kill a node. If its disk fails, a replica exits, and one that is starting may give up. Any other end is a death."""
        if self.mesh.is_dying(name):
            self.mesh.kill(name)
        if not self.mesh.is_alive(name):
            code, is_starting = self.mesh.children[name].returncode, self.mesh.started[name] > since - 5
            if not (kind == "crash_at_a_step" and code == -signal.SIGKILL or kind.startswith("failing") and (name in self.replicas or is_starting and code > 0)):
                self.record.note("death", node=name, code=code)
            self.mesh.start(name)

    def await_health(self):
        unwell = lambda: [name for name in self.mesh.nodes if name not in self.departed and self.mesh.health(name)["status"] != 200]
        if not self.wait(60, lambda: not unwell()):
            self.record.note("breach", promise="LIV-6", what=f"{unwell()} are unwell 60 s after the last fault")

    def rewrite_network(self, change):
        with self.network:
            change()
            text = "".join(f"[[cuts]]\nfrom = {json.dumps(a)}\nto = {json.dumps(b)}\n" for a, b in self.cuts)
            text += "".join(f"[[resets]]\nnumber = {number}\nnodes = {json.dumps(nodes)}\n" for number, nodes in enumerate(self.resets, 1))
            text += "".join(f"[[slow_links]]\nnodes = {json.dumps(nodes)}\nmbit_per_s = {rate}\n" for nodes, rate in self.slow_links)
            (self.mesh.folder / "faults.draft").write_text(text)
            (self.mesh.folder / "faults.draft").rename(self.mesh.folder / "mesh" / "faults.toml")

    def copy(self, source, target):
        self.copied_at[target] = time.time()
        shutil.rmtree(target, ignore_errors=True)
        with suppress(shutil.Error):  # A file of a running node may vanish.
            shutil.copytree(source, target, copy_function=lambda a, b: os.link(a, b) if a.endswith(".deposit") else copy_as_synced(a, b))

    def back_up(self, name):
        self.copy(self.mesh.nodes[name]["data_dir"], self.mesh.folder / "old" / name)

    def wait(self, seconds, is_so):
        until = time.time() + seconds
        while not (found := is_so()) and time.time() < until:
            time.sleep(0.1)
        return found

    # Single faults.

    @contextmanager
    def down(self, nodes, kind="kill", **more):
        with self.fault(kind, nodes, restarts=True, **more) as entry:
            witnesses = {name: self.mesh.witness(name) for name in nodes if kind == "power_cut"}
            for name in nodes:
                self.mesh.signal(name, signal.SIGTERM if kind == "term" else signal.SIGKILL)
            for name in nodes:
                if kind == "term" and not self.wait(30, lambda: not self.mesh.is_alive(name)):
                    self.record.note("breach", promise="OPS-2", what=f"{name} had not ended 30 s after SIGTERM")
                elif kind == "term" and (code := self.mesh.children[name].returncode) not in (0, -signal.SIGTERM):
                    self.record.note("breach", promise="OPS-2", what=f"{name} ended with status {code} at SIGTERM")
                self.mesh.kill(name)
                if kind == "power_cut":
                    self.mesh.lose_unsynced(name)
                    witnesses[name] and witnesses[name].unlink(missing_ok=True)
            since = time.time()
            yield entry
            entry["firm"] = (since, time.time())
            for name in nodes:
                self.mesh.start(name)

    @contextmanager
    def paused(self, nodes, kind="pause", **more):
        with self.fault(kind, nodes, **more) as entry:
            for name in nodes:
                self.mesh.signal(name, signal.SIGSTOP)
            since = time.time() + 0.1
            yield
            entry["firm"] = (since, time.time())
            for name in nodes:
                self.mesh.signal(name, signal.SIGCONT)

    @contextmanager
    def cut(self, kind, nodes, links, rejects=False):
        counts = self.mesh.rejected_links if rejects else self.mesh.cut_links
        with self.fault(kind, nodes) as entry:
            peers = [number for number, link in enumerate(self.mesh.links) if kind in ("cut", "peer_cut") and set(link) & set(nodes)
                     or kind == "split" and len(set(link) & set(nodes)) == 1]
            entry["peer_links"] = [self.mesh.links[number] for number in peers]
            self.rewrite_network(lambda: (self.cuts.extend(links), [counts.__setitem__(n, counts[n] + 1) for n in peers]))
            since = time.time() + 0.5
            yield
            entry["firm"] = (since, time.time())
            self.rewrite_network(lambda: ([self.cuts.remove(link) for link in links], [counts.__setitem__(n, counts[n] - 1) for n in peers]))
            time.sleep(0.1)

    def flicker(self, kind, nodes, seconds, stopped, running):
        with self.fault(kind, nodes):
            until = time.time() + seconds
            while time.time() < until:
                for number, span in ((signal.SIGSTOP, stopped), (signal.SIGCONT, running)):
                    for name in nodes:
                        self.mesh.signal(name, number)
                    time.sleep(span())

    def upset_clocks(self, kind, nodes, hold, rng):
        """A freeze stops a machine with both its clocks. The wall clock is put right in the end, and the monotonic one never."""
        def shift(**seconds):
            for name in nodes:
                self.mesh.shift_clocks(name, **seconds)

        if kind == "freeze":
            with self.paused(nodes, kind):
                time.sleep(hold + 0.2)
                shift(monotonic=-hold, wall=(wall := -hold))
        else:
            wall = 0 if kind == "clock_leap" else rng.choice([-3600, -90, -2, 2, 90, 200000])
        with self.fault("clock", nodes):
            if kind != "freeze":
                shift(monotonic=0 if wall else rng.choice([0.5, 2, 30]), wall=wall)
            time.sleep(min(hold, 3) if wall else 0.1)
            shift(wall=-wall)

    def strike(self, kind, nodes, hold, rng):
        others = [name for name in self.mesh.nodes if name not in nodes]
        far = {"cut": ["*"], "half_cut": rng.sample(others, len(others) // 2), "blind": self.replicas, "no_leaves": self.aggregators, "peer_cut": []}.get(kind)
        with self.holding(nodes):
            if kind in ("kill", "term", "power_cut"):
                with self.down(nodes, kind):
                    time.sleep(hold)
            elif kind == "pause":
                with self.paused(nodes):
                    time.sleep(hold)
            elif kind in CLOCKS:
                self.upset_clocks(kind, nodes, hold, rng)
            elif kind == "crash_loop":
                with self.fault(kind, nodes, restarts=True):
                    for _ in range(rng.randint(3, 12)):
                        for name in nodes:
                            self.revive(name)
                            self.mesh.kill(name)
                            self.mesh.start(name)
                        time.sleep(rng.choice([0.01, 0.05, 0.15, 0.4, 1]) * rng.uniform(0.5, 1.5))
            elif kind == "stutter":
                self.flicker(kind, nodes, hold, lambda: rng.uniform(0.02, 0.6), lambda: rng.uniform(0.01, 0.4))
            elif kind in ("throttle", "slow_then_pause"):
                running = rng.choice([0.0005, 0.003, 0.02])
                self.flicker("throttle", nodes, max(hold, 3), lambda: 0.2, lambda: running)
                if kind == "slow_then_pause":
                    with self.paused(nodes, was_slow=True):
                        time.sleep(max(hold, 6))
            elif kind == "reset":
                with self.fault(kind, nodes):
                    self.rewrite_network(lambda: self.resets.append(nodes))
                    time.sleep(0.2)
            elif kind == "slow_link":
                with self.fault(kind, nodes):
                    link = (nodes, rng.choice([0.05, 0.3, 2]))
                    self.rewrite_network(lambda: self.slow_links.append(link))
                    time.sleep(hold)
                    self.rewrite_network(lambda: self.slow_links.remove(link))
                    time.sleep(0.1)
            elif kind in ("slow_disk", "failing_disk", "crash_at_a_step", "failing_then_kill", "failing_unlink"):
                odds = {"slow_disk": {"slow": rng.choice([100, 500]), "slow_ms": rng.choice([200, 1500])}, "crash_at_a_step": {"crash": rng.choice([5, 20, 80])},
                        "failing_unlink": {"fail_unlink": 500}}
                with self.fault(kind, nodes, restarts=kind in ("crash_at_a_step", "failing_then_kill")) as entry:
                    for name in nodes:
                        self.mesh.set_disk(name, **odds.get(kind, {"fail": rng.choice([30, 200, 600])}))
                    until = time.time() + max(hold, 1.5)
                    while time.time() < until:
                        time.sleep(0.05)
                        for name in nodes:
                            self.restart_on_bad_disk(name, kind, entry["start"])
                    for name in nodes:
                        if kind == "failing_then_kill":
                            self.mesh.kill(name)
                        self.mesh.set_disk(name)
                    time.sleep(1.6 if kind == "slow_disk" else 0.3)
                    for name in nodes:
                        self.mesh.start(name) if kind == "failing_then_kill" else self.restart_on_bad_disk(name, kind, entry["start"])
            elif kind == "full":
                with self.fault(kind, nodes) as entry:
                    for size in (64, resource.RLIM_INFINITY):
                        entry["firm"] = (entry["start"] + 0.1, time.time())
                        for name in nodes:
                            self.mesh.limit_files(name, size)
                        time.sleep(hold if size == 64 else 0)
            else:
                links = {"deaf": [(["*"], nodes)], "mute": [(nodes, ["*"])]}.get(kind) or [(nodes, far), (far, nodes)] * bool(far)
                with self.cut(kind, nodes, links):
                    time.sleep(hold)

    def spoil(self, kind, name, hold, rng):
        """An old, empty or damaged disk. A group has only one such at a time."""
        node = self.mesh.nodes[name]
        lab, disk = node.get("lab"), Path(node["data_dir"])
        if not self.disks[lab or node["role"]].acquire(blocking=False):
            return
        try:
            with ExitStack() as stack:
                with self.holding([name]):
                    stack.enter_context(self.fault(kind, [name], disk=kind != "bad_index", restarts=True))
                    with self.down([name]):
                        if kind == "bad_index":
                            files = [path for path in (disk / "index").rglob("*") if path.is_file() and path.stat().st_size]
                            for path in rng.sample(files, min(2, len(files))):
                                content = bytearray(path.read_bytes())
                                content[rng.randrange(len(content))] ^= 4
                                path.write_bytes(content)
                        elif kind == "old":
                            self.copy(self.mesh.folder / "old" / name, disk)
                        else:
                            shutil.rmtree(disk)
                            disk.mkdir()
                        time.sleep(min(hold, 3))
                if kind != "bad_index" and not self.wait(150, lambda: self.mend(lab, name, rng) if lab else self.mesh.health(name)["status"] == 200):
                    self.record.note("breach", promise="SAV-9" if lab else "LIV-5", what=f"{name} is not repaired 150 s after it got an {kind} disk: {self.mesh.health(name)['body']}")
        finally:
            self.disks[lab or node["role"]].release()

    def mend(self, lab, name, rng):
        """Does as the lab's operator is told, and says whether all is well."""
        listed = self.mesh.health(name)["status"] and self.operator.listing(lab, name)
        lost = [each["name"] for each in listed or [] if each.get("restore") and each["name"][:1].isdigit()]
        rng.shuffle(lost)
        with ThreadPoolExecutor(12) as pool:
            list(pool.map(lambda file: self.operator.send(lab, name, file, "restore"), lost))
        return listed and not any(each.get("restore") for each in listed) and self.mesh.health(name)["status"] == 200

    def snapshot(self, name):
        group = self.disks[self.mesh.nodes[name].get("lab") or self.mesh.nodes[name]["role"]]
        with self.holding([name]), self.down([name]):
            if group.acquire(blocking=False):
                self.back_up(name)
                group.release()

    def retire(self, lab, rng):
        """The administrator retires a sound deposit, and its curator keeps sending the file."""
        name = f"{self.shared.seed}.{lab}.retired.{rng.getrandbits(30)}.bulk9"
        receipt = self.operator.send(lab, rng.choice(self.labs[lab]), name, "new", timeout=10)
        if receipt["status"] != 201:
            return lambda: None

        def later():
            began = time.time()
            done = self.mesh.command("admin", "retire", lab, str(receipt["body"]["deposit"]), "--digest", receipt["body"]["digest"], "--yes")
            self.record.note("retirement", lab=lab, name=name, number=receipt["body"]["deposit"], began=began, got=time.time(), done=done.returncode in (0, 3))
            return lambda: self.operator.send(lab, rng.choice(self.labs[lab]), name, "retired", timeout=10)
        return later

    def restore_directory(self, backup, rng):
        with self.holding(self.replicas), self.down(self.replicas, "restore", taken=self.copied_at[backup]):
            for name in self.replicas:
                self.copy(backup, self.mesh.nodes[name]["data_dir"])
                self.back_up(name)  # Later backups belong to a history that was given up.
            time.sleep(rng.choice([0, 1, 9]))

    # Streams of faults, which overlap.

    def stream(self, choose, until, rng):
        while time.time() < until:
            kind, nodes = choose(rng)
            hold = min(rng.choice(HOLDS), max(1, until - time.time() + 2))
            if kind in ("old", "empty", "bad_index"):
                self.spawn(self.spoil, kind, nodes[0], hold, random.Random(rng.random()))
                time.sleep(min(hold, 3) + 0.05)
                for _ in range(rng.choice([0, 1, 3])):  # While it recovers.
                    time.sleep(rng.uniform(0.02, 0.8))
                    group = self.labs.get(self.mesh.nodes[nodes[0]].get("lab"), nodes[:1])
                    self.strike(rng.choice(["kill", "pause", "crash_loop"]), [rng.choice(group)], rng.choice([0.1, 1]), rng)
            elif kind == "snapshot":
                self.snapshot(nodes[0])
            else:
                self.strike(kind, nodes, hold, rng)
            time.sleep(rng.choice([0, 0.1, 0.5, 2]))

    def a_lab(self, disks=True, among=None):
        def choose(rng):
            nodes = self.labs[rng.choice(among or list(self.labs))]
            kind = rng.choice(PLAIN + DISK_STEPS + ["blind", "no_leaves", "peer_cut", "peer_cut", "full", "snapshot", "snapshot", "bad_index"] + ["old", "old", "empty", "empty"] * disks)
            return kind, rng.sample(nodes, rng.choice([1, 1, rng.randint(1, len(nodes))]))
        return choose

    def a_replica(self, disks=True):
        return lambda rng: (rng.choice(PLAIN + DISK_STEPS + ["snapshot"] + ["old", "empty"] * disks), rng.sample(self.replicas, rng.choice([1, 1, self.minority, self.minority + 1, len(self.replicas)])))

    def a_majority(self, rng):
        return rng.sample(self.replicas, rng.choice(range(self.minority + 1, len(self.replicas) + 1)))

    def a_gateway(self, disks=True):
        return lambda rng: (rng.choice(PLAIN + ["blind"] * 4 + ["empty", "full"] * disks), [rng.choice(self.gateways)])

    def an_aggregator(self, most=2):
        return lambda rng: (rng.choice(PLAIN + ["blind"]), rng.sample(self.aggregators, rng.randint(1, most)))

    def streams(self, seconds, *choosers):
        for choose in choosers:
            self.spawn(self.stream, choose, time.time() + seconds, self.own())
