"""Scenes in which labs, the administrator and researchers choose what is searched. check_policy.py checks the record."""

import json
import os
import random
import shutil
import time
from pathlib import Path

from ..harness import wire
from . import spectra
from .check_policy import DEFAULT_BUDGET, GROUP
from .faults import CALM_SECONDS
from .upkeep import Upkeep

# Withdrawals, groups and suspensions are in force within 10 s.
NOTICE_SECONDS = 10
# Nodes begin to erase after 9 s, and a replica may wait 30 s to rewrite its files.
ERASE_SECONDS = 45
BUDGET, BATCH = 1000, 62


def holds(removal, is_alone):
    """Whether a removal got its due answer, and so must hold. A node whose only peer is stopped records it, and must not confirm it."""
    if is_alone:
        return removal["status"] == 503 and "the removal is recorded" in removal["body"]["detail"]
    return removal["status"] in (200, 204)


class Control(Upkeep):
    def curator(self, lab, method, path, body=b"", node=0, headers=None):
        urls = self.mesh.deposit_urls(lab)
        request = wire.message(method, path, self.mesh.labs[lab]["token"], body, headers)
        return wire.exchange(urls[node % len(urls)], request, 15, self.record.now)

    def send_policy(self, lab, change, node=0):
        """Any change but a block names the version that it is based on."""
        values = [value for each in change.values() for value in (each.values() if isinstance(each, dict) else [each])]
        if any(value != "blocked" for value in values):
            if (version := self.curator(lab, "GET", "/v1/policy/version", node=node))["status"] != 200:
                return version
            change = {**change, "based_on": version["body"]}
        return self.curator(lab, "PATCH", "/v1/policy", json.dumps(change).encode(), node)

    def set_policy(self, lab, *key, value, node=0):
        change = {key[0]: {key[1]: value} if key[1:] else value}
        outcome = self.send_policy(lab, change, node)
        self.record.note("choice", key=[lab, *key], value=value, began=outcome["began"], status=outcome["status"],
                         due=outcome["got"] if outcome["status"] == 200 else None)
        return outcome["status"]

    def administer(self, key, value, *words):
        began = self.record.now()
        status = self.mesh.command("admin", *words).returncode
        self.record.note("choice", key=key, value=value, began=began, status=status,
                         due=None if status else self.record.now() + NOTICE_SECONDS)
        return status

    def search(self, name, aims, **how):
        gateway = self.rng.choice(list(self.mesh.gateways))
        return self.load.search(gateway, f"{name}.{self.rng.getrandbits(48)}", aims, self.record.now(), **how)

    def narrowing(self):
        """From now on, further batches use `labs`, `exclude_labs`, `as_of` and `after`."""
        def work():
            rng, earlier = random.Random(f"narrowing {self.seed}"), []

            def ask(*arguments, **how):
                outcome = self.load.search(*arguments, **how)
                if outcome["status"] == 200 and outcome["body"]["coverage"]["covered"]:
                    earlier.append(outcome["body"]["coverage"]["covered"])

            while not self.load.stopping.wait(rng.expovariate(4)):
                keys = rng.sample(["labs", "exclude_labs", "as_of", "after"], rng.choice([0, 1, 1, 2])) if earlier else []
                scope = {key: rng.choice(earlier[-rng.choice([5, 500]):]) if key in ("as_of", "after")
                         else rng.sample(self.load.members, rng.randint(1, 8)) for key in keys}
                aims = [spectra.deposit_name(self.seed, rng.choice(self.load.members), self.load.slot() - age)
                        for age in (2, 8, 40)]
                arguments = rng.choice(list(self.mesh.gateways)), f"narrowed.{rng.getrandbits(48)}", aims, self.record.now()
                self.load.spawn(lambda arguments=arguments, scope=scope: ask(*arguments, scope=scope))

        self.load.spawn(work)

    def lookups(self):
        """From now on, researchers also ask which labs hold a peptide."""
        def work():
            rng = random.Random(f"lookups {self.seed}")
            while not self.load.stopping.wait(rng.expovariate(3)):
                self.load.spawn(self.load.look_up, rng.choice(list(self.mesh.gateways)), f"lookup.{rng.getrandbits(48)}")

        self.load.spawn(work)

    def access(self):
        """Three labs set policies, restart on old and empty disks, and change them. They stay in force afterwards."""
        names = [each["name"] for each in self.mesh.file["researchers"]]
        lone, closed, replicated = *self.rng.sample(self.labs(True), 2), self.rng.choice(self.labs(False))
        start, labs = self.record.now(), [lone, closed, replicated]
        statuses = [self.set_policy(closed, "everyone", value="blocked"),
                    self.set_policy(closed, "groups", GROUP, value="standard"),
                    self.set_policy(closed, "researchers", names[0], value="trusted")]
        for lab in (lone, replicated):
            statuses += [self.set_policy(lab, "everyone", value="standard")]
            statuses += [self.set_policy(lab, "researchers", name, value=value, node=node) for node, (name, value) in
                         enumerate(zip(names[1:], ["blocked", "trusted"] * 3))]
        for name in names[8:]:
            self.expect("A1", "joining a group", self.administer(["member", name], True, "add-to-group", GROUP, name), 0)
        self.expect("A1", "the statuses of policy changes", sorted(set(statuses)), [200])
        time.sleep(NOTICE_SECONDS + 4)
        for kind in ("old", "empty"):
            nodes = [self.rng.choice(self.mesh.named("lab", lab)) for lab in labs]
            for node in nodes:
                self.load.spawn(self.faults.strike, kind, [node], 1, random.Random(self.rng.random()))
            time.sleep(CALM_SECONDS + 3)
        # A node misses a change, and must learn it before it answers alone.
        absent, *others = self.mesh.named("lab", replicated)
        began = self.record.now()
        with self.faults.crashed([absent], "crash", self.rng):
            status = self.set_policy(replicated, "everyone", value="blocked", node=1)
            self.expect("A1", "a policy change with a node down", status, 202)
        self.within(10, lambda: self.health(absent) == 200)
        self.note_fault("crash", began, [absent])
        self.record.note("choice", key=[replicated, "everyone"], value="blocked", began=began, due=self.record.now())
        for name in names[8:12]:
            self.administer(["member", name], False, "remove-from-group", GROUP, name)
        self.set_policy(lone, "researchers", names[1], value=None)
        time.sleep(CALM_SECONDS)
        began = self.record.now()
        with self.faults.crashed(others, "crash", self.rng):
            time.sleep(CALM_SECONDS)
        self.note_fault("crash", began, others)
        time.sleep(CALM_SECONDS)
        self.record.note("scene", kind="access", provoked=True, span=[start, self.record.now()],
                         somewhere={lab: "declined" for lab in labs})
        for lab in labs:  # The closing searches must be complete.
            self.set_policy(lab, "researchers", names[-1], value="trusted")

    def budget(self):
        """A researcher uses up a budget while the lab's nodes crash, and gets nothing more after another crash."""
        token = max(self.mesh.command("admin", "add-researcher", "spender", "--replace").stdout.split(), key=len)
        spender, day = {"name": "spender", "token": token}, time.time() // 86400
        for lab in (self.rng.choice(self.labs(True)), self.rng.choice(self.labs(False))):
            aim, nodes = f"{self.seed}.{lab}.bulk11", self.mesh.named("lab", lab)
            self.load.deposit_until_saved(lab, aim, [])
            self.set_policy(lab, "researchers", "spender", value="standard")
            self.set_policy(lab, "daily_budget", value=BUDGET)
            time.sleep(4)
            answers = []
            for crashing in (nodes[:1], nodes, []):
                for _ in range(10):
                    outcome = self.search("client", [aim, aim], researcher=spender, scope={"labs": [lab]})
                    answers += [outcome["body"]["coverage"]] if outcome["status"] == 200 else []
                    time.sleep(0.2)
                if crashing:
                    self.faults.strike("crash", crashing, 0.2, self.rng)
                    time.sleep(6)
            served = sum(lab in coverage["covered"] for coverage in answers)
            causes = sorted({each["cause"] for coverage in answers for each in coverage.get("declined", [])})
            # No batch is under way at a crash, and all that the crashes may forget is less than a batch.
            self.expect("A3", f"the batches of {BATCH} that {lab} served within {BUDGET}", served,
                        BUDGET // BATCH, BUDGET // BATCH + 1)
            self.expect("A3", f"why {lab} declined", causes, ["budget"])
            self.set_policy(lab, "daily_budget", value=DEFAULT_BUDGET)
        self.record.note("scene", kind="budget", provoked=day == time.time() // 86400)

    def suspension(self):
        """A suspension lasts through a restart of the lab and of a gateway, and is then lifted."""
        lab, start = self.rng.choice(self.labs(True)), self.record.now()
        self.expect("C3", "suspending", self.administer(["suspended", lab], True, "suspend-lab", lab), 0)
        time.sleep(NOTICE_SECONDS + 2)
        for node in (lab, next(iter(self.mesh.gateways))):
            self.faults.strike("crash", [node], 0.5, self.rng)
        time.sleep(6)
        self.expect("C3", "reinstating", self.administer(["suspended", lab], False, "reinstate-lab", lab), 0)
        time.sleep(NOTICE_SECONDS + 2)
        self.record.note("scene", kind="suspension", provoked=True, span=[start, self.record.now()],
                         somewhere={lab: "suspended"})

    def deposit_secret(self, lab, number):
        """Returns its name and its entry in the lab's list, once gateways have had time to search it."""
        name = f"{self.seed}.{lab}.secret{number}.bulk40"
        self.load.deposit_until_saved(lab, name, [])
        time.sleep(3)
        self.search("client", [name])
        return name, next(each for each in self.load.listing(lab) if each["name"] == name)

    def withdraw(self, lab, number, node=0, is_alone=False):
        self.record.note("retirement", lab=lab, deposit=number)
        outcome = self.curator(lab, "DELETE", f"/v1/deposits/{number}", node=node)
        is_done = holds(outcome, is_alone)
        self.record.note("withdrawal", lab=lab, deposit=number, holds=is_done, **outcome)
        self.expect("W1", f"withdrawing {lab}'s {number}, which got {outcome['status']}", is_done, True)

    def traces(self, name, digest):
        """The files of any node, logs included, that have a deposit's name or its secret peptide, or are named for it."""
        needles = [name.encode(), spectra.secret_peptide(name).encode()]

        def search(folder):
            while True:
                try:
                    return [str(path.relative_to(self.mesh.folder)) for path in Path(folder).glob("*") if not path.is_dir()
                            and (digest in path.name or any(map(path.read_bytes().__contains__, needles)))]
                except FileNotFoundError:  # A merge has moved its contents to a file that was not listed.
                    self.record.note("vanished", folder=str(folder))

        folders = [self.mesh.folder, *(folder for folder, _, _ in os.walk(self.mesh.folder / "mesh"))]
        return [file for folder in folders for file in search(folder) if "/" in file or file.endswith(".log")]

    def look_for(self, names, seconds):
        until = self.record.now() + seconds
        while self.record.now() < until:
            self.search("client", names)
            time.sleep(0.5)

    def withdrawal(self):
        """Three labs withdraw: a lone one, the largest, and one with a node down. Then old disks bring the files back."""
        labs = [self.rng.choice([lab for lab in self.labs(True) if lab != "lab-0007"]), "lab-0007",
                self.rng.choice([lab for lab in self.labs(False) if lab != "lab-0007"])]
        secrets = [self.deposit_secret(lab, 0) for lab in labs]
        nodes = [self.mesh.named("lab", lab)[0] for lab in labs] + [self.rng.choice(self.mesh.named("directory"))]
        had = [self.traces(name, entry["digest"]) for name, entry in secrets]
        start = self.record.now()
        with self.faults.paused(nodes):
            for node in nodes:
                self.faults.back_up(node)
        self.note_fault("pause", start, nodes)
        time.sleep(2)
        start = self.record.now()
        with self.faults.crashed(nodes[2:3], "crash", self.rng):
            for lab, (_, entry) in zip(labs, secrets):
                is_alone = lab == labs[2] and len(self.mesh.named("lab", lab)) == 2
                self.withdraw(lab, entry["deposit"], node=1, is_alone=is_alone)
            self.look_for([name for name, _ in secrets], NOTICE_SECONDS + 2)
        self.note_fault("crash", start, nodes[2:3])
        for when in ("after a withdrawal", "after old disks"):
            for lab, (name, entry) in zip(labs, secrets):
                until = self.record.now() + ERASE_SECONDS
                while (left := self.traces(name, entry["digest"])) and self.record.now() < until:
                    time.sleep(2)
                self.expect("W2", f"what is left of {name} {when}", left, [])
                self.expect("W3", f"depositing {name} again", self.load.deposit(lab, name), 409)
            if when == "after a withdrawal":
                for node in nodes:
                    self.load.spawn(self.faults.strike, "old", [node], 0.2, random.Random(self.rng.random()))
                self.look_for([name for name, _ in secrets], 15)
        self.record.note("scene", kind="withdrawal", files_before=[len(files) for files in had],
                         provoked=all(any("/index/" in file for file in files) for files in had))
        time.sleep(CALM_SECONDS)

    def blind_gateways(self):
        """Gateways alone lose the directory, while labs deposit and withdraw. Then a node that has slept is its lab's only one."""
        gateways, replicas = list(self.mesh.gateways), self.mesh.named("directory")
        lone, replicated = self.rng.choice(self.labs(True)), self.rng.choice(self.labs(False))
        sleeper, *others = self.mesh.named("lab", replicated)
        name, entry = self.deposit_secret(lone, 3)
        start = self.record.now()
        with self.faults.cut((gateways, replicas), (replicas, gateways)):
            time.sleep(NOTICE_SECONDS)
            self.withdraw(lone, entry["deposit"])
            self.look_for([name], 20)
            is_blind = self.search("client", [])["body"]["coverage"].get("stale_members", False)
            self.record.note("scene", kind="blind_gateways", provoked=is_blind, span=[start, self.record.now()])
            for seconds in (3, 7, 11):
                start, unseen = self.record.now(), f"{self.seed}.{replicated}.bulk{seconds + 20}"
                with self.faults.cut(([sleeper], replicas), (replicas, [sleeper])):
                    with self.faults.paused([sleeper]):
                        self.load.deposit(replicated, unseen, node=1)
                        time.sleep(seconds)
                        for node in others:
                            self.mesh.kill(node)
                    with self.faults.crashed(others, "crash", self.rng):
                        self.look_for([unseen], 14 - seconds)
                self.note_fault("blind", start, [sleeper, *others])
                time.sleep(CALM_SECONDS)
        time.sleep(CALM_SECONDS)

    def restored_directory(self):
        """Every replica goes back to a backup that lacks deposits and a withdrawal. The second time, a lab and a gateway forget too."""
        replicas, backups = self.mesh.named("directory"), self.mesh.folder / "directory-backup"
        for number in (1, 2):
            lab, gateway = self.rng.choice(self.labs(True)), next(iter(self.mesh.gateways))
            name, entry = self.deposit_secret(lab, number)
            shutil.rmtree(backups, ignore_errors=True)
            with self.faults.paused(replicas[:1]):
                shutil.copytree(self.mesh.nodes[replicas[0]]["data_dir"], backups)
            then = self.recorded()
            self.withdraw(lab, entry["deposit"])
            self.look_for([name], NOTICE_SECONDS + 4)
            lost, start = sum(self.recorded().values()) - sum(then.values()), self.record.now()
            absent = [lab] if number == 2 else []
            with self.faults.crashed(absent, "crash", self.rng):
                with self.faults.crashed(replicas + [gateway] * len(absent), "crash", self.rng):
                    firm = [self.record.now()]
                    for replica in replicas:
                        shutil.rmtree(self.mesh.nodes[replica]["data_dir"])
                        shutil.copytree(backups, self.mesh.nodes[replica]["data_dir"])
                        self.faults.back_up(replica)  # Later backups belong to a history that was given up.
                    firm.append(self.record.now())
                self.note_fault("restore", start, replicas + [gateway] * len(absent), firm, outage=True)
                self.look_for([name], 12)
            if absent:
                self.note_fault("crash", start, absent)
            self.look_for([name], CALM_SECONDS)
            self.expect("D1", "deposits that the directory has regained", self.recorded()[lab] > then[lab], True)
            self.expect("W2", f"what is left of {name} after a restore",
                        self.within(ERASE_SECONDS, lambda: not self.traces(name, entry["digest"])), True)
            self.record.note("scene", kind="restored_directory", provoked=lost > 0, records_lost=lost)
