"""Rounds of simultaneous faults, one to each tier, within what the mesh promises to survive.

Each fault's entry says what it entitles the mesh to, and what it forbids:
  down        nodes that cannot be expected to work
  no_disk     nodes that cannot store a deposit, but must still search
  outage      the directory has no majority, so nothing new may be acknowledged
  start, end  from just before it struck until it was wholly undone
  firm        the interval in which it was surely in force
"""

import json
import random
import resource
import shutil
import signal
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from ..harness.faults import cut_one_way, slow_links, write_faults

PLAIN = ["crash", "pause", "cut", "deaf", "mute", "reset"]
DISKS = ["old", "empty", "corrupt", "truncated"]
OUTAGES = ["majority_crash", "majority_pause", "all_crash", "split", "amnesia"]
CALM_SECONDS = 8


class Faults:
    def __init__(self, mesh, load, record, seed):
        self.mesh, self.load, self.record = mesh, load, record
        self.rng, self.decks = random.Random(f"faults {seed}"), {}
        self.cuts, self.resets, self.slow_links, self.lock = [], [], [], threading.Lock()
        for name in mesh.nodes:
            with self.paused([name]):
                self.back_up(name)

    def draw(self, deck, cards):
        """Every card comes up once before any comes up twice."""
        if not self.decks.get(deck):
            self.decks[deck] = self.rng.sample(cards, len(cards))
        return self.decks[deck].pop()

    def round(self, number):
        mesh, rng = self.mesh, self.rng
        plans = [(self.draw("aggregator", PLAIN + ["empty"]), [rng.choice(mesh.named("aggregator"))])]
        if number % 3 == 2:
            plans.append((self.draw("outage", OUTAGES), rng.sample(mesh.named("directory"), 3)))
        else:
            plans.append((self.draw("directory", PLAIN + DISKS + ["full"]), [rng.choice(mesh.named("directory"))]))
        if number % 2:
            plans.append((self.draw("gateway", PLAIN + ["pause", "empty"]), [rng.choice(mesh.named("gateway"))]))
        for is_lone in (True, False):
            labs = [lab for lab in mesh.labs if (len(mesh.named("lab", lab)) == 1) == is_lone]
            for lab in rng.sample(labs, min(2, len(labs))):
                kind = self.draw(f"lab {is_lone}", PLAIN + DISKS + ["bad_index", "full"])
                plans.append((kind, [rng.choice(mesh.named("lab", lab))]))
        threads = []
        for kind, nodes in plans:
            delay, hold = (0, 13) if kind in OUTAGES else (rng.uniform(0, 4), rng.choice([0.2, 1.5, 4, 11]))
            own_rng = random.Random(rng.random())
            threads.append(threading.Timer(delay, self.strike, (kind, nodes, hold, own_rng)))
            threads[-1].start()
        for thread in threads:
            thread.join()
        time.sleep(CALM_SECONDS)
        self.revive_the_dead()

    def revive_the_dead(self):
        for name in self.mesh.nodes:
            if not self.mesh.is_alive(name):
                self.record.note("death", node=name)
                self.mesh.start(name)

    def strike(self, kind, nodes, hold, rng):
        start = self.record.now()
        with self.fault(kind, nodes, rng):
            firm_from = self.record.now() + 0.3  # Nodes read cuts every 50 ms.
            time.sleep(hold)
            firm = [firm_from, self.record.now()]
        lab = self.mesh.nodes[nodes[0]].get("lab")
        if kind in DISKS and lab and len(self.mesh.named("lab", lab)) == 1:
            self.restore(lab, rng)
        self.record.note("fault", kind=kind, start=start, end=self.record.now(), firm=firm,
                         outage=kind in OUTAGES, down=[] if kind == "full" else nodes,
                         no_disk=nodes if kind == "full" else [])

    def fault(self, kind, nodes, rng):
        everyone = ["*"]
        return {
            "pause": lambda: self.paused(nodes),
            "cut": lambda: self.cut((nodes, everyone), (everyone, nodes)),
            "deaf": lambda: self.cut((everyone, nodes)),
            "mute": lambda: self.cut((nodes, everyone)),
            "reset": lambda: self.reset(nodes),
            "full": lambda: self.full(nodes[0]),
            "majority_crash": lambda: self.crashed(nodes[:2], "crash", rng),
            "majority_pause": lambda: self.paused(nodes[:2]),
            "split": lambda: self.cut((nodes, nodes)),
            "amnesia": lambda: self.amnesia(*nodes, rng),
        }.get(kind, lambda: self.crashed(nodes, kind, rng))()

    @contextmanager
    def paused(self, nodes):
        for name in nodes:
            self.mesh.signal(name, signal.SIGSTOP)
        yield
        for name in nodes:
            self.mesh.signal(name, signal.SIGCONT)

    @contextmanager
    def crashed(self, nodes, kind, rng):
        for name in nodes:
            self.mesh.kill(name)
        for name in nodes:
            self.spoil(name, kind, rng)
        yield
        for name in nodes:
            self.mesh.start(name)

    @contextmanager
    def cut(self, *links):
        self.rewrite_network(lambda: self.cuts.extend(links))
        yield
        self.rewrite_network(lambda: [self.cuts.remove(link) for link in links])

    @contextmanager
    def reset(self, nodes):
        self.rewrite_network(lambda: self.resets.append(nodes))
        yield

    @contextmanager
    def slow_link(self, nodes, mbit_per_s):
        self.rewrite_network(lambda: self.slow_links.append((nodes, mbit_per_s)))
        yield
        self.rewrite_network(self.slow_links.clear)

    @contextmanager
    def full(self, name):
        pid, unlimited = self.mesh.nodes[name]["pid"], resource.RLIM_INFINITY
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (64, unlimited))
        yield
        if self.mesh.is_alive(name):
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))
        elif self.mesh.nodes[name]["role"] == "directory":
            self.mesh.start(name)  # docs/design/directory.md: "A replica whose disk fails a write exits."

    @contextmanager
    def amnesia(self, witness, forgetful, laggard, rng):
        """Two replicas record deposits. Then one is cut off, and the other forgets and meets the third."""
        with self.cut(([laggard], ["*"]), (["*"], [laggard])):
            self.mesh.kill(laggard)  # Or it would get the frames that wait behind the cut.
            time.sleep(5)
        with self.cut(([witness], ["*"]), (["*"], [witness])):
            with self.crashed([forgetful], rng.choice(["old", "empty"]), rng):
                self.mesh.start(laggard)
            yield

    def rewrite_network(self, change):
        with self.lock:
            change()
            text = "".join(cut_one_way(a, b) for a, b in self.cuts)
            text += "".join(f"[[resets]]\nnumber = {number}\nnodes = {json.dumps(nodes)}\n"
                            for number, nodes in enumerate(self.resets, 1))
            text += "".join(slow_links(nodes, rate) for nodes, rate in self.slow_links)
            write_faults(self.mesh.folder / "mesh", text)

    def back_up(self, name):
        copy = self.mesh.folder / "old" / name
        shutil.rmtree(copy, ignore_errors=True)
        shutil.copytree(self.mesh.nodes[name]["data_dir"], copy)

    def spoil(self, name, kind, rng):
        disk = Path(self.mesh.nodes[name]["data_dir"])
        files = sorted(path for path in disk.rglob("*") if path.is_file() and path.stat().st_size)
        if kind == "crash":
            self.back_up(name)
        elif kind in ("old", "empty"):
            shutil.rmtree(disk)
            shutil.copytree(self.mesh.folder / "old" / name, disk) if kind == "old" else disk.mkdir()
        elif kind in ("corrupt", "truncated", "bad_index"):
            indexes = [path for path in files if path.parent.name == "index"]
            others = [] if kind == "bad_index" else [path for path in files if path not in indexes]
            for path in [p for group in (indexes, others) for p in rng.sample(group, min(3, len(group)))]:
                data = bytearray(path.read_bytes())
                at = rng.randrange(len(data))
                data[at] ^= 1 << rng.randrange(8)
                path.write_bytes(data[:at] if kind == "truncated" else data)

    def restore(self, lab, rng):
        """Does as the lab's operator is told: deposits the listed files again, or has one retired."""
        may_retire, give_up, clean = rng.random() < 0.3, time.monotonic() + 60, 0
        while clean < 3 and time.monotonic() < give_up:
            listed = self.load.listing(lab)
            lost = [deposit for deposit in listed or [] if deposit.get("restore")]
            rng.shuffle(lost)
            if lost and may_retire:
                may_retire, retired = False, lost.pop()
                number = retired["deposit"]
                self.record.note("retirement", lab=lab, deposit=number)
                self.mesh.command("admin", "retire", lab, str(number), "--digest", retired["digest"], "--yes")
            for deposit in lost:
                self.load.deposit(lab, deposit["name"])
            clean = clean + 1 if listed is not None and not lost else 0
            time.sleep(0.2)
