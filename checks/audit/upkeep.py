"""Scenes in which an operator acts, or looks at what the documents tell them to look at.

What they see is noted as a `sight`, beside what the documents allow. The load goes on meanwhile.
"""

import json
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from ..harness import wire
from ..harness.ports import free_addresses
from . import hostile, spectra
from .faults import CALM_SECONDS
from .scenes import Scenes

# Longer than any time-out after which a node might give its peers up.
SILENCE_SECONDS = 30


class Upkeep(Scenes):
    def expect(self, promise, what, saw, *allowed):
        self.record.note("sight", promise=promise, what=what, saw=saw, allowed=allowed)

    def get(self, url, path, token=None):
        return wire.exchange(url, wire.message("GET", path, token), 10, self.record.now)

    def health(self, node):
        return self.get(self.mesh.nodes[node]["status_url"], "/healthz")["status"]

    def within(self, seconds, is_so):
        until = self.record.now() + seconds
        while not (found := is_so()) and self.record.now() < until:
            time.sleep(0.1)
        return found

    def listed_lost(self, node):
        """The numbers that a node's list marks to restore, or None if it gives no list."""
        lab = self.mesh.nodes[node]["lab"]
        listed = self.load.listing(lab, self.mesh.deposit_urls(lab).index(self.mesh.nodes[node]["status_url"]))
        return listed and [each["deposit"] for each in listed if each.get("restore")]

    def silent_peer(self):
        """A node comes back on an empty disk, and those that have its deposits are paused, or dead."""
        for lab, silence in zip(self.rng.sample(self.labs(False), 2), ("pause", "crash")):
            victim, holder, *others = self.mesh.named("lab", lab)
            start = self.record.now()
            for name in others:  # A third node will answer, but lack the latest deposits.
                self.mesh.kill(name)
            status = self.load.deposit(lab, f"{self.seed}.{lab}.bulk7")
            with self.faults.fault(silence, [holder], self.rng):
                with self.faults.crashed([victim], "empty", self.rng):
                    pass
                for name in others:
                    self.mesh.start(name)
                has_read = self.within(10, lambda: self.health(victim) and self.known_to(victim))
                span = [self.record.now(), self.record.now() + SILENCE_SECONDS]
                while self.record.now() < span[1]:
                    self.expect("O1", f"{victim}'s list of the lost, beside a silent peer", self.listed_lost(victim), None)
                    self.expect("O1", f"{victim}'s count to restore", self.metric(victim, "deposits_to_restore"), 0)
                    self.expect("O1", f"{victim}'s health", self.health(victim), 503)
                    time.sleep(1)
                self.names_its_peer(victim, holder)
            self.note_fault("empty", start, [victim, holder, *others])
            self.expect("O1", f"{victim} has refilled", self.within(10, lambda: self.listed_lost(victim) == []), True)
            self.record.note("scene", kind="silent_peer", provoked=status == 201 and bool(has_read), silence=silence,
                             span=span, never={lab: ["damaged"]})
            time.sleep(CALM_SECONDS)

    def names_its_peer(self, node, peer):
        address = re.search(r'peer_listen = "(.*)"', Path(self.mesh.nodes[peer]["argv"][-1]).read_text())[1]
        token = self.mesh.labs[self.mesh.nodes[node]["lab"]]["token"]
        for path in ("/v1/deposits", "/healthz"):
            said = str(self.get(self.mesh.nodes[node]["status_url"], path, token).get("body"))
            self.expect("O1", f"{path} names {peer} in {said[:300]}", address in said or peer in said, True)
        self.expect("O1", f"{node} counts as stuck", self.metric(node, "catching_up_stuck"), 1)

    def lost_disks(self):
        """A lone lab loses its disk, and then every node of a replicated one. A backup and the files mend them."""
        for lab in (self.rng.choice(self.labs(True)), self.rng.choice(self.labs(False))):
            nodes, start, backup = self.mesh.named("lab", lab), self.record.now(), self.mesh.folder / f"backup-{lab}"
            log = Path(self.mesh.nodes[nodes[0]]["data_dir"]) / "log"
            backed_up = len(self.load.listing(lab))
            shutil.copytree(log, backup)
            with self.faults.crashed(nodes, "empty", self.rng):
                had = self.recorded()[lab]
            self.within(10, lambda: self.health(nodes[0]))
            lost = self.within(10, lambda: (found := self.listed_lost(nodes[0])) is not None and [found])
            self.expect("O2", f"the first list of {lab}", lost and lost[0][:had], list(range(1, had + 1)))
            self.expect("O2", f"{lab} counts them", self.metric(nodes[0], "deposits_to_restore") >= had, True)
            self.expect("O2", f"{lab}'s health", self.health(nodes[0]), 503)
            span = [self.record.now(), self.record.now() + 5]
            time.sleep(5)
            self.expect("O2", "the exit status of `status`", self.mesh.command("status").returncode, 2)
            with self.faults.crashed(nodes[:1], "crash", self.rng):
                shutil.copytree(backup, log, dirs_exist_ok=True)
            lost = self.within(10, lambda: (found := self.listed_lost(nodes[0])) is not None and [found])
            self.expect("O2", f"what {lab}'s backup did not mend", lost and [n for n in lost[0] if n <= backed_up], [])
            self.faults.restore(lab, self.rng)
            self.note_fault("empty", start, nodes)
            self.record.note("scene", kind="lost_disks", provoked=backed_up > 0, span=span, somewhere={lab: "damaged"})
            time.sleep(CALM_SECONDS)

    def rolling_restart(self):
        """Each replica, gateway and aggregator in turn gets SIGTERM, a gateway with a batch under way."""
        began, was_busy = self.record.now(), []
        for node in self.mesh.named("directory") + self.mesh.named("aggregator") + self.mesh.named("gateway"):
            start = self.record.now()
            if node in self.mesh.gateways:
                was_busy.append(self.stop_in_a_batch(node))
            else:
                self.mesh.signal(node, signal.SIGTERM)
            self.expect("O3", f"{node} ends at SIGTERM", self.within(15, lambda: not self.mesh.is_alive(node)), True)
            self.mesh.kill(node)
            self.mesh.start(node)
            self.note_fault("crash", start, [node])
            self.expect("O3", f"{node} is well again", self.within(10, lambda: self.health(node) == 200), True)
            time.sleep(5)
        self.record.note("scene", kind="rolling_restart", provoked=all(was_busy), span=[began, self.record.now()])

    def stop_in_a_batch(self, gateway):
        lab, start, outcomes = self.rng.choice(self.labs(True)), self.record.now(), []
        with self.faults.paused([lab]):  # The batch waits for it.
            self.load.spawn(lambda: outcomes.append(self.ask(gateway, {**hostile.SPECTRUM, "charge": None}, 500)))
            time.sleep(0.1)
            stopped = self.record.now()
            self.mesh.signal(gateway, signal.SIGTERM)
            self.within(11, lambda: outcomes)
        self.note_fault("pause", start, [lab])
        self.expect("O3", f"the batch under way at {gateway}", outcomes[0]["status"], 200)
        return outcomes[0].get("sent", stopped) < stopped < outcomes[0]["got"]

    def ask(self, gateway, spectrum, precursor_da=0.01):
        body = json.dumps({"spectra": [spectrum], "precursor_da": precursor_da}).encode()
        request = wire.message("POST", "/v1/search", self.mesh.file["researchers"][0]["token"], body)
        return wire.exchange(self.mesh.gateways[gateway], request, 10, self.record.now)

    def last_majority(self):
        """The largest minority of the replicas dies, and then one more. A gateway restarts in the outage."""
        directory = self.rng.sample(self.mesh.named("directory"), len(self.mesh.named("directory")))
        directory.sort(key=lambda node: self.metric(node, "directory_leading"))  # The leader outlives its majority.
        spare, start, lab = len(directory) // 2, self.record.now(), self.rng.choice(self.labs(True))
        with self.faults.crashed(directory[:spare], "empty", self.rng):
            time.sleep(10)
            status = self.load.deposit(lab, f"{self.seed}.{lab}.bulk9")
            self.expect("O4", f"a deposit without {spare} replicas", status, 201)
            outage_start, (blind, other, *_) = self.record.now(), self.mesh.gateways
            with self.faults.crashed(directory[spare:spare + 1], "crash", self.rng):
                firm_from = self.record.now()
                with self.faults.crashed([blind], "crash", self.rng):
                    pass
                time.sleep(10)
                self.expect("O4", "a gateway that never read the directory", self.ask(blind, hostile.SPECTRUM)["status"], 503)
                for node in (blind, other, *directory[spare + 1:]):
                    self.expect("O4", f"{node}'s health in an outage", self.health(node), 503)
                firm = [firm_from, self.record.now()]
        self.note_fault("empty", start, directory[:spare])
        self.note_fault("majority_crash", outage_start, [directory[spare], blind], firm, outage=True)
        self.record.note("scene", kind="last_majority", provoked=True, replicas=len(directory), span=[start, outage_start])
        time.sleep(CALM_SECONDS)

    def failover(self):
        """The command-line client is given a dead or a silent gateway first. Then it waits for a paused lab."""
        for number, kind in enumerate(("crash", "pause")):
            gateway, start = next(iter(self.mesh.gateways)), self.record.now()
            with self.faults.fault(kind, [gateway], self.rng):
                self.expect("O5", f"`search` past a gateway's {kind}", self.client(f"client.{number}"), 0)
            self.note_fault(kind, start, [gateway])
            time.sleep(CALM_SECONDS)
        lab, start = self.rng.choice(self.labs(True)), self.record.now()
        with self.faults.paused([lab]):
            status = self.client("client.2", "--require-complete", "--time-limit", "3")
        self.note_fault("pause", start, [lab])
        self.expect("O5", "`search --require-complete` with a lab paused", status, 3)
        self.record.note("scene", kind="failover", provoked=True)
        time.sleep(CALM_SECONDS)

    def client(self, name, *flags):
        file = self.mesh.folder / f"{name}.mgf"
        file.write_text(spectra.mgf(spectra.batch(name, [])["spectra"]))
        done = subprocess.run([self.mesh.binary, "search", file, "--json", "--url", ",".join(self.mesh.gateways.values()),
                               "--token", self.mesh.file["researchers"][0]["token"], *flags],
                              capture_output=True, text=True, timeout=60)
        if done.returncode == 0:
            self.record.note("printout", gateway="the client", name=name, aims=[], began=self.record.now(),
                             body=json.loads(done.stdout.splitlines()[-1]))
        return done.returncode

    def membership(self):
        """A lab joins and deposits, and is then shut out. It is played last, since it changes the members."""
        registrar, address = free_addresses(2)
        folder, binary = self.mesh.folder, self.mesh.binary
        processes = [self.mesh.spawn([binary, "admin", "serve", "--listen", registrar, "--mesh", folder / "mesh"], "registrar")]
        try:
            time.sleep(1)
            self.mesh.command("admin", "invite", "newcomer", "--registrar", registrar, "-o", folder / "invitation")
            joins = [subprocess.run([binary, "join", folder / "invitation", "--dir", folder / name, "--listen", address,
                                     "--no-start"], capture_output=True, text=True, timeout=60)
                     for name in ("newcomer", "thief")]
            self.expect("O6", "which uses of one invitation worked", [not each.returncode for each in joins], [True, False])
            processes.append(self.mesh.spawn([binary, "node", "--config", folder / "newcomer" / "node.toml"], "newcomer"))
            token = next(word for word in joins[0].stdout.split() if len(word) == 64 and word.isalnum())
            self.newcomer(f"http://{address}", token)
        finally:
            for process in processes:
                process.kill()
        self.record.note("scene", kind="membership", provoked=True)

    def newcomer(self, url, token):
        name = f"{self.seed}.newcomer.bulk0"
        query, researcher = spectra.batch("sweep", [name])["spectra"][0], self.mesh.file["researchers"][0]
        upload = wire.message("POST", f"/v1/deposits?name={name}", token, spectra.deposit_bytes(name))

        def after_10_s(what, standing, has_hit):
            time.sleep(10)
            for gateway in self.mesh.gateways:
                body = self.ask(gateway, query)["body"]
                saw = [[key for key in ("covered", "missing") if "newcomer" in body["coverage"][key]],
                       any(hit["lab"] == "newcomer" for hit in body["results"][0]["hits"])]
                self.expect("O6", f"{what}, at {gateway}", saw, [standing, has_hit])

        is_saved = self.within(10, lambda: wire.exchange(url, upload, 10, self.record.now)["status"] in (200, 201))
        self.expect("O6", "the new lab's deposit is saved", is_saved, True)
        time.sleep(10)
        gateway = next(iter(self.mesh.gateways))
        self.expect("A1", "a lab that has just joined, for a search that is not standard",
                    self.ask(gateway, query)["body"]["coverage"]["missing"].get("newcomer"), "declined")
        standard = wire.message("POST", "/v1/search", researcher["token"], json.dumps({"spectra": [query]}).encode())
        for name, address in self.mesh.gateways.items():
            hits = wire.exchange(address, standard, 10, self.record.now)["body"]["results"][0]["hits"]
            self.expect("O6", f"a standard search of the new lab, at {name}", any(hit["lab"] == "newcomer" for hit in hits), True)
        trust = json.dumps({"researchers": {researcher["name"]: "trusted"}, "based_on": self.get(url, "/v1/policy/version", token)["body"]}).encode()
        wire.exchange(url, wire.message("PATCH", "/v1/policy", token, trust), 10, self.record.now)
        after_10_s("a new lab", ["covered"], True)
        peaks = self.get(next(iter(self.mesh.gateways.values())), "/v1/peaks?lab=newcomer&deposit=1&index=0", researcher["token"])
        self.expect("O7", "peaks of a lab that has not opted in", peaks["status"], 403)
        searchers = self.get(url, "/v1/searches?days=2", token)["body"]["searchers"]
        self.expect("O7", "who searched", sorted({each["researcher"] for each in searchers}), [researcher["name"]])
        self.mesh.command("admin", "revoke-certificate", "newcomer")
        after_10_s("a revoked node's lab", ["missing"], False)
        self.mesh.command("admin", "revoke-lab", "newcomer")
        after_10_s("a revoked lab", [], False)
