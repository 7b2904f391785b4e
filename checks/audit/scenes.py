"""Directed faults, for cases that random rounds meet only by luck.

A scene's entry says whether it really `provoked` its case, with the evidence, and over which `span`
the mesh owes what. One that provoked nothing fails the run.
"""

import json
import os
import random
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path
from urllib.request import urlopen

from ..harness import wire
from . import hostile, spectra
from .faults import CALM_SECONDS

SPINNER = "import os, sys\nos.sched_setaffinity(0, [int(sys.argv[1])])\nwhile os.getppid() == int(sys.argv[2]): pass"


@contextmanager
def starved(mesh, node, core, rivals):
    """Confines a node to one core, which it shares with busy loops."""
    threads, cores = Path(f"/proc/{mesh.nodes[node]['pid']}/task"), os.sched_getaffinity(0)

    def confine(to):
        for thread in threads.iterdir():
            try:
                os.sched_setaffinity(int(thread.name), to)
            except ProcessLookupError:
                pass

    # The kernel may share a core out by session first, so each loop has its own.
    loops = [subprocess.Popen([sys.executable, "-c", SPINNER, str(core), str(os.getpid())],
                              start_new_session=True) for _ in range(rivals)]
    confine([core])
    yield
    for loop in loops:
        loop.kill()
    confine(cores)
    for loop in loops:
        loop.wait()


class Scenes:
    def __init__(self, faults, seed):
        self.faults, self.mesh, self.load, self.record = faults, faults.mesh, faults.load, faults.record
        self.seed, self.rng = seed, random.Random(f"scenes {seed}")

    def note_fault(self, kind, start, down, firm=None, outage=False):
        self.record.note("fault", kind=kind, start=start, end=self.record.now(), firm=firm or [start, start],
                         outage=outage, down=down, no_disk=[])

    def labs(self, is_lone):
        return [lab for lab in self.mesh.labs if (len(self.mesh.named("lab", lab)) == 1) == is_lone]

    def metric(self, node, name):
        page = urlopen(self.mesh.nodes[node]["status_url"] + "/metrics", timeout=5).read().decode()
        return next((int(float(line.split()[-1])) for line in page.splitlines()
                     if line.startswith(f"spectramesh_{name}")), None)

    def known_to(self, node):
        return self.metric(node, "deposits_recorded")

    def recorded(self):
        status = json.loads(self.mesh.command("status", "--json").stdout.splitlines()[-1])
        return {lab["name"]: lab["deposits"] for lab in status["labs"]}

    def lost_reply(self):
        """The directory records deposits, its replies never arrive, and then it loses its majority."""
        directory = self.rng.sample(self.mesh.named("directory"), 3)
        for dead in (directory, directory[:2]):
            labs = self.rng.sample(self.labs(True), 2) + self.rng.sample(self.labs(False), 1)
            nodes, start = [node for lab in labs for node in self.mesh.named("lab", lab)], self.record.now()
            # Deaf to the directory alone, they would be told by a gateway before the outage.
            with self.faults.cut(([name for name in self.mesh.nodes if name not in nodes], nodes)):
                time.sleep(0.2)
                for lab in labs:
                    self.load.spawn(self.load.deposit, lab, f"{self.seed}.{lab}.bulk{len(dead)}")
                time.sleep(3)  # Gateways read the new counts meanwhile.
                recorded, outage_start = self.recorded(), self.record.now()
                for name in dead:
                    self.mesh.kill(name)
                known = {lab: max(map(self.known_to, self.mesh.named("lab", lab))) for lab in labs}
                with self.faults.reset(nodes):  # Or the replies that wait behind the cut would arrive.
                    time.sleep(0.3)
            self.note_fault("deaf", start, nodes)
            heard_from = self.record.now()
            time.sleep(20)
            firm = [heard_from, self.record.now()]
            for name in dead:
                self.mesh.start(name)
            self.note_fault("majority_crash", outage_start, dead, firm, outage=True)
            self.record.note("scene", kind="lost_reply", provoked=all(recorded[lab] > known[lab] for lab in labs),
                             span=[heard_from + 5, firm[1]], never={lab: ["behind"] for lab in labs},
                             known_recorded={lab: [known[lab], recorded[lab]] for lab in labs})
            time.sleep(CALM_SECONDS)

    def mass_pause(self):
        """So many labs freeze at once that first waves are full of them, or hold nothing else."""
        for share in (0.25, 0.6, 0.95):
            labs = self.rng.sample(list(self.mesh.labs), int(share * len(self.mesh.labs)))
            nodes, start = [node for lab in labs for node in self.mesh.named("lab", lab)], self.record.now()
            with self.faults.paused(nodes):
                time.sleep(9)
                firm = [start + 0.3, self.record.now()]
                states = {Path(f"/proc/{self.mesh.nodes[node]['pid']}/stat").read_text().split()[2] for node in nodes}
            self.note_fault("pause", start, nodes, firm)
            self.record.note("scene", kind="mass_pause", provoked=states == {"T"}, labs=len(labs),
                             span=[start + 1.5, firm[1]], without_waiting=True,
                             never={lab: ["deadline"] for lab in labs})
            time.sleep(CALM_SECONDS)

    def unasked_pause(self):
        """All nodes of the replicated labs freeze, and batches need them only 2 s later, from every gateway in turn."""
        labs = self.labs(False)
        nodes = [node for lab in labs for node in self.mesh.named("lab", lab)]
        aims = [f"{self.seed}.{lab}.bulk1" for lab in labs]
        for lab, aim in zip(labs, aims):
            self.load.deposit_until_saved(lab, aim, [])
        for gateway in self.mesh.gateways:
            time.sleep(CALM_SECONDS)
            start = self.record.now()
            with self.faults.paused(nodes):
                time.sleep(2)
                outcome = self.load.search(gateway, f"client.{gateway}", aims, self.record.now())
                firm = [start + 0.3, self.record.now()]
            self.note_fault("pause", start, nodes, firm)
            self.record.note("scene", kind="unasked_pause", span=[start + 1.5, firm[1]], never={lab: ["deadline"] for lab in labs},
                             provoked=outcome["status"] == 200 and set(labs) <= set(outcome["body"]["coverage"]["missing"]))
        time.sleep(CALM_SECONDS)

    def ran_and_waited(self, node):
        """Seconds that a node's threads have spent on a core, and in the queue for one."""
        stats = [path.read_text().split() for path in Path(f"/proc/{self.mesh.nodes[node]['pid']}").glob("task/*/schedstat")]
        return [sum(int(stat[column]) for stat in stats) / 1e9 for column in (0, 1)]

    def hurry(self, gateway, seconds):
        until = self.record.now() + seconds
        while self.record.now() < until:
            self.load.spawn(self.load.search, gateway, f"hurried.{self.rng.getrandbits(48)}", [], self.record.now())
            time.sleep(self.rng.expovariate(15))

    def starvation(self):
        """A gateway with a fraction of a core gets short deadlines, and at last a surge."""
        for rivals, with_surge in ((4, False), (19, False), (19, True)):
            gateway, start = self.rng.choice(list(self.mesh.gateways)), self.record.now()
            before = self.ran_and_waited(gateway)
            with starved(self.mesh, gateway, self.rng.choice(sorted(os.sched_getaffinity(0))), rivals):
                hostile.surge(self.mesh, self.record) if with_surge else self.hurry(gateway, 15)
                ran, waited = (now - then for now, then in zip(self.ran_and_waited(gateway), before))
            self.note_fault("starved", start, [gateway])
            self.record.note("scene", kind="starvation", provoked=waited > ran, rivals=rivals,
                             ran_s=round(ran, 2), waited_s=round(waited, 2))
            time.sleep(2 * CALM_SECONDS if with_surge else CALM_SECONDS)

    def long_texts(self):
        """One lab's hits outrun its ration of bytes. It may go missing, but whole, and no other may."""
        lab = self.rng.choice(self.labs(True))
        self.load.deposit_until_saved(lab, f"{self.seed}.{lab}.wordy.bulk0", [])
        time.sleep(3)
        start = self.record.now()
        for number in range(24):
            self.load.spawn(self.load.search, self.rng.choice(list(self.mesh.gateways)), f"wordy.{number}", [],
                            self.record.now())
            time.sleep(0.1 if number < 20 else 1.5)
        self.note_fault("wordy", start, self.mesh.named("lab", lab))
        self.record.note("scene", kind="long_texts", span=[start, self.record.now()], provoked=True,
                         somewhere={lab: "overloaded"})
        time.sleep(CALM_SECONDS)

    def revocation(self):
        token = max(self.mesh.command("admin", "add-researcher", "leaver", "--replace").stdout.split(), key=len)
        request = wire.message("POST", "/v1/search", token, json.dumps({"spectra": [hostile.SPECTRUM]}).encode())

        def ask():
            return [wire.exchange(url, request, 10, self.record.now) for url in self.mesh.gateways.values()]

        time.sleep(3)
        was_served = all(outcome["status"] == 200 for outcome in ask())
        self.mesh.command("admin", "revoke-researcher", "leaver")
        time.sleep(10)
        for outcome in ask():
            self.record.note("probe", what="search: a revoked token", allowed=hostile.BAD_TOKEN, **outcome)
        self.record.note("scene", kind="revocation", provoked=was_served)
