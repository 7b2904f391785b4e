"""Researchers and curators. Searches are open loop; each lab deposits a file in every slot."""

import hashlib
import json
import random
import threading
import time
from urllib.parse import quote

from ..harness import wire
from . import spectra

BATCHES_PER_SECOND = 10
# Long enough to hear what a paused gateway says when it wakes.
PATIENCE = 20


class Load:
    def __init__(self, mesh, record, seed, members):
        self.mesh, self.record, self.seed, self.members = mesh, record, seed, members
        self.stopping, self.threads = threading.Event(), []
        record.note("mesh", members=members,
                    nodes={name: {"role": node["role"], "lab": node.get("lab")}
                           for name, node in mesh.nodes.items()})

    def spawn(self, work, *arguments):
        thread = threading.Thread(target=work, args=arguments, daemon=True)
        thread.start()
        self.threads.append(thread)

    def start(self):
        for lab in self.mesh.labs:
            self.spawn(self.curate, lab)
        if self.mesh.gateways:
            self.spawn(self.research)

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join()

    def slot(self):
        return int(self.record.now() / spectra.SLOT_SECONDS)

    def research(self):
        rng, due = random.Random(self.seed), self.record.now()
        while not self.stopping.wait(max(0, due - self.record.now())):
            aims = [spectra.deposit_name(self.seed, rng.choice(self.members), self.slot() - rng.randrange(age))
                    for age in (3, 10, 60)]
            gateway = rng.choice(list(self.mesh.gateways))
            self.spawn(self.search, gateway, f"{self.seed}.{rng.getrandbits(48)}", aims, due)
            due += rng.expovariate(BATCHES_PER_SECOND)

    def search(self, gateway, name, aims, due, scope=None, researcher=None):
        request = {**spectra.batch(name, aims), **(scope or {})}
        body, deadline = json.dumps(request).encode(), request.get("deadline_ms", 1000) / 1000
        researcher = researcher or random.Random(name).choice(self.mesh.file["researchers"])
        token = researcher["token"]
        outcome = wire.exchange(self.mesh.gateways[gateway], wire.message("POST", "/v1/search", token, body),
                                deadline + PATIENCE, self.record.now)
        self.record.note("search", gateway=gateway, name=name, aims=aims, due=due, deadline=deadline,
                         researcher=researcher["name"], scope=scope or {}, sha256=hashlib.sha256(body).hexdigest(), **outcome)
        return outcome

    def look_up(self, gateway, name):
        researcher = random.Random(name).choice(self.mesh.file["researchers"])
        request = wire.message("GET", f"/v1/peptides?peptide={quote(spectra.sought(name)[0])}", researcher["token"])
        outcome = wire.exchange(self.mesh.gateways[gateway], request, 1 + PATIENCE, self.record.now)
        self.record.note("lookup", gateway=gateway, name=name, deadline=1, researcher=researcher["name"], **outcome)

    def curate(self, lab):
        rng, saved = random.Random(f"{self.seed} {lab}"), []
        # The labs of a wide mesh deposit less often, or the oracle could not keep up.
        most_slots = max(1.2, len(self.members) / 12)
        while not self.stopping.wait(spectra.SLOT_SECONDS * rng.uniform(1, most_slots)):
            name = spectra.deposit_name(self.seed, lab, self.slot())
            self.spawn(self.deposit_until_saved, lab, name, saved)
            if rng.random() < 0.15:  # The same bytes again, at the same time or much later.
                self.spawn(self.deposit, lab, rng.choice(saved + [name] * (len(saved) + 1)))

    def deposit_until_saved(self, lab, name, saved):
        """Gives up after a few tries, which leaves deposits that may or may not appear."""
        self.record.note("offer", lab=lab, name=name)
        first = random.Random(name).randrange(6)
        for attempt in range(4):
            status = self.deposit(lab, name, first + attempt)
            if status in (200, 201):
                saved.append(name)
            if status not in (None, 429, 503) or self.stopping.wait(0.5):
                return

    def deposit(self, lab, name, node=0, timeout=6):
        urls = self.mesh.deposit_urls(lab)
        path = f"/v1/deposits?name={name}" + ("&skip_invalid=true" if spectra.flaw(name) == "skip" else "")
        request = wire.message("POST", path, self.mesh.labs[lab]["token"], spectra.deposit_bytes(name))
        self.record.note("upload", lab=lab, name=name)
        outcome = wire.exchange(urls[node % len(urls)], request, timeout, self.record.now)
        self.record.note("deposit", lab=lab, name=name, node=node % len(urls), **outcome)
        return outcome["status"]

    def listing(self, lab, node=0, final=False):
        request = wire.message("GET", "/v1/deposits", self.mesh.labs[lab]["token"])
        outcome = wire.exchange(self.mesh.deposit_urls(lab)[node], request, 10, self.record.now)
        self.record.note("listing", lab=lab, node=node, final=final, **outcome)
        return outcome["body"]["deposits"] if outcome["status"] == 200 else None

    def take_stock(self, first_slot):
        """At rest: every node's list, and a search for every deposit that anyone may have sent."""
        for lab in self.mesh.labs:
            for node in range(len(self.mesh.deposit_urls(lab))):
                self.listing(lab, node, final=True)
        aims = [spectra.deposit_name(self.seed, lab, slot)
                for lab in self.members for slot in range(first_slot, self.slot())]
        gateways = list(self.mesh.gateways)
        for part, start in enumerate(range(0, len(aims) if gateways else 0, 100)):
            self.search(gateways[part % len(gateways)], f"sweep.{part}", aims[start:start + 100],
                        self.record.now(), researcher=self.mesh.file["researchers"][-1])
            time.sleep(0.05)
