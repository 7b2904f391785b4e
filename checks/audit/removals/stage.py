"""A small mesh under load, and the steps from which each case is made.

Witnesses keep asking every gateway for deposits that only they look for. A case says from when which
of those a witness must not get, and check.py holds the record to that.
"""

import itertools
import json
import shutil
import threading
import time
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import quote

from ...harness import wire
from .. import spectra
from ..control import NOTICE_SECONDS, Control, holds

LABS = [f"lab-{number:04}" for number in range(3)]
LAB = LABS[0]
GROUP = "core"
CALM = 5
CASES = {}


def case(nodes=1, idle=(), flags=()):
    """`nodes` in each lab. The `idle` labs take no deposits of the load, as when one will leave or lose its only disk."""
    def register(play):
        CASES[play.__name__] = (play, nodes, idle, flags)
    return register


class Stage(Control):
    def begin(self, idle):
        self.replicas, self.gateways = self.mesh.named("directory"), list(self.mesh.gateways)
        self.aggregators, self.nodes = self.mesh.named("aggregator"), self.mesh.named("lab", LAB)
        self.tokens, self.secrets, self.backups, self.blinded = {}, [], itertools.count(), ()
        for lab in self.mesh.labs:
            if lab not in idle:
                self.load.spawn(self.load.curate, lab)
        self.load.spawn(self.load.research)
        self.load.spawn(self.keep_asking)
        self.add_researcher("ada")
        self.secret = self.deposit()

    def keep_asking(self):
        for turn in itertools.count():
            if self.load.stopping.wait(0.3):
                return
            for gateway, who in itertools.product(self.gateways, list(self.tokens)):
                self.load.spawn(self.witness, gateway, who, ("search", "as_of", "lookup")[turn % 3])

    def witness(self, gateway, who, how="search"):
        """Notes and returns the secrets that one request was given."""
        secrets = list(self.secrets)
        if not secrets:
            return []
        peptides = {spectra.secret_peptide(name) + spectra.UNWEIGHED: name for name in secrets}
        if how == "lookup":
            sought = self.rng.choice(list(peptides))
            request = wire.message("GET", f"/v1/peptides?peptide={quote(sought)}", self.tokens[who])
        else:
            sought = {"spectra": spectra.batch("sweep", secrets)["spectra"]}
            sought.update({"as_of": {LAB: self.secret_number}} if how == "as_of" else {})
            request = wire.message("POST", "/v1/search", self.tokens[who], json.dumps(sought).encode())
        outcome, found = wire.exchange(self.mesh.gateways[gateway], request, 3, self.record.now), []
        if outcome["status"] == 200 and how == "lookup":
            found = [peptides[sought]] if outcome["body"]["labs"] else []
        elif outcome["status"] == 200:
            found = [peptides[hit["peptide"]] for result in outcome["body"]["results"] for hit in result["hits"]
                     if hit["peptide"] in peptides]
        self.record.note("witness", gateway=gateway, who=who, how=how, found=found, **outcome)
        return found

    def step(self, what):
        self.record.note("step", what=what)

    def removed(self, promise, seconds=NOTICE_SECONDS, **subject):
        """After `seconds`, no answer may serve the subject: a `token`, a witness (`who`), a `secret` or a `gateway`.

        With no subject, no secret may be served at all.
        """
        self.record.note("removal", promise=promise, due=self.record.now() + seconds, **subject)

    def lapse(self):
        """The removals are undone, or for now no running node has a record of them."""
        self.record.note("lapse")

    def served(self, secret=None, who="ada", promise="R8", seconds=NOTICE_SECONDS + CALM):
        """What nobody has removed must be found at every running gateway."""
        secret, running = secret or self.secret, [name for name in self.gateways if self.mesh.is_alive(name)]
        is_found = self.within(seconds, lambda: all(secret in self.witness(name, who) for name in running))
        self.expect(promise, f"{who} finds {secret}", is_found, True)

    def deposit(self, node=0):
        name = f"{self.seed}.{LAB}.secret{len(self.secrets)}.bulk40"
        is_saved = self.within(20, lambda: self.load.deposit(LAB, name, node) in (200, 201))
        self.expect("R8", f"{name} is saved", is_saved, True)
        self.secret_number = self.number(name, node)
        self.secrets.append(name)
        self.served(name)
        return name

    def number(self, secret, node=0):
        return next(each["deposit"] for each in self.within(10, lambda: self.load.listing(LAB, node))
                    if each["name"] == secret)

    def admin(self, *words, must_work=True):
        """Every grant here is meant to end the removals before it, also those that came back after a restore."""
        outcome = self.mesh.command("admin", *words)
        if outcome.returncode == 1 and "came back after a restore" in outcome.stderr:
            outcome = self.mesh.command("admin", *words, "--lift")
        self.step(f"admin {' '.join(words)}: {outcome.returncode} {outcome.stderr.strip()}")
        if must_work:
            is_any_out = any(name in self.blinded or not self.mesh.is_alive(name) for name in [*self.gateways, *self.aggregators])
            self.expect("R7", f"admin {' '.join(words)} {outcome.stderr.strip()}", outcome.returncode in ((0, 3) if is_any_out else (0,)), True)
        return outcome

    def add_researcher(self, who):
        """`ada`, `ada.2` and so on are the tokens of one researcher."""
        self.tokens[who] = max(self.admin("add-researcher", who.partition(".")[0], "--replace").stdout.split(), key=len)

    def open_to_the_group_alone(self):
        self.admin("add-to-group", GROUP, "ada")
        self.change_policy(everyone="blocked", groups={GROUP: "trusted"},
                           researchers={each["name"]: "trusted" for each in self.mesh.file["researchers"]})
        self.served()

    def change_policy(self, node=0, **change):
        status = self.send_policy(LAB, change, node)["status"]
        self.step(f"policy {change} at node {node}: {status}"[-200:])
        return status

    def try_to_withdraw(self, number, node=0, is_alone=False, digest=None):
        self.record.note("retirement", lab=LAB, deposit=number)
        outcome = self.curator(LAB, "DELETE", f"/v1/deposits/{number}", node=node, headers={"If-Match": digest})
        is_done = holds(outcome, is_alone)
        self.record.note("withdrawal", lab=LAB, deposit=number, holds=is_done, **outcome)
        self.step(f"withdrawing {number} at node {node}: {outcome['status']}")
        return is_done

    def try_to_leave(self, node=0, is_alone=False):
        self.record.note("departure", lab=LAB)
        outcome = self.curator(LAB, "DELETE", "/v1/membership", node=node)
        self.step(f"leaving at node {node}: {outcome['status']}")
        return holds(outcome, is_alone)

    def withdrawn(self, node=0, is_alone=False):
        self.expect("R7", "the withdrawal is taken", self.try_to_withdraw(self.secret_number, node, is_alone), True)
        self.removed("R1", secret=self.secrets[-1])

    def left(self, node=0, is_alone=False):
        self.expect("R7", "the departure is taken", self.try_to_leave(node, is_alone), True)
        self.removed("R2")

    def revoke_lab(self):
        self.record.note("departure", lab=LAB)
        self.admin("revoke-lab", LAB)
        self.removed("R4")

    def kill(self, *nodes):
        self.step(f"kill {' '.join(nodes)}")
        for name in nodes:
            self.mesh.kill(name)

    def start(self, *nodes):
        self.step(f"start {' '.join(nodes)}")
        for name in nodes:
            self.mesh.start(name)

    def restart(self, *nodes):
        self.kill(*nodes)
        self.start(*nodes)

    def back_up(self, node=None):
        node, copy = node or self.replicas[0], self.mesh.folder / f"backup-{next(self.backups)}"
        time.sleep(0.5)  # A follower may lag a moment.
        with self.faults.paused([node]):
            shutil.copytree(self.mesh.nodes[node]["data_dir"], copy)
        return copy

    def put_back(self, backup, *nodes):
        """Kills the nodes, and gives them the backup or, for None, an empty disk."""
        self.kill(*nodes)
        self.step(f"{backup.name if backup else 'an empty disk'} for {' '.join(nodes)}")
        for disk in (Path(self.mesh.nodes[name]["data_dir"]) for name in nodes):
            shutil.rmtree(disk)
            shutil.copytree(backup, disk) if backup else disk.mkdir()

    def restore(self, backup):
        self.put_back(backup, *self.replicas)
        self.start(*self.replicas)
        has_keepers = all(map(self.mesh.is_alive, self.aggregators)) and not {*self.gateways, *self.aggregators} <= {*self.blinded}
        is_back = self.within(30, lambda: not self.mesh.command("admin", "groups").returncode if has_keepers
                              else all(map(self.lacks_only_keepers, self.replicas)))
        self.expect("D1", "the directory is back", is_back, True)

    def lacks_only_keepers(self, replica):
        """It says so only while it is leading or following."""
        reply = self.get(self.mesh.nodes[replica]["status_url"], "/healthz")
        return reply["status"] == 200 or "half of the gateways and aggregators to hand over" in str(reply.get("body"))

    def allow_renumbering(self):
        """The lab is about to go back together with the directory. Its curator accepts each loss as soon as it is known."""
        def accept():
            while not self.load.stopping.wait(0.3):
                request = wire.message("DELETE", "/v1/losses", self.mesh.labs[LAB]["token"])
                wire.exchange(self.mesh.deposit_urls(LAB)[0], request, 15, self.record.now)
        self.record.note("renumbering")
        threading.Thread(target=accept, daemon=True).start()

    def forget_outside_the_lab(self, backup):
        """A restore after which no gateway or aggregator remembers anything."""
        self.put_back(None, *self.gateways, *self.aggregators)
        self.restore(backup)
        self.start(*self.gateways, *self.aggregators)

    def begin_again(self):
        """The directory has no backup. The administrator gives everyone a new token, under the old label."""
        start = self.record.now()
        self.restore(None)
        self.add_researcher("ada")
        for each in self.mesh.file["researchers"]:
            each["token"] = max(self.admin("add-researcher", each["name"], "--replace").stdout.split(), key=len)
        self.record.note("new_tokens", start=start, due=self.record.now() + NOTICE_SECONDS)

    @contextmanager
    def blind(self, *nodes):
        """Cuts the nodes off from the directory."""
        self.step(f"cut {' '.join(nodes)} from the directory")
        with self.faults.cut((nodes, self.replicas), (self.replicas, nodes)):
            time.sleep(0.3)
            before, self.blinded = self.blinded, (*self.blinded, *nodes)
            yield
            self.blinded = before
        self.step("the cut ends")

    def watch(self, seconds=NOTICE_SECONDS + CALM):
        """Leaves the witnesses to their work."""
        time.sleep(seconds)
