"""Curators: they deposit, send old files again, replace, withdraw, correct contexts, and change their labs' policies."""
import itertools
import json
import random
import threading
import time
from collections import Counter
from urllib.parse import urlencode

from . import data
from .contexts import context_of
from .load import WATCHED
from .replacer import Replacer
from .steady_size import Scale
from .wire import Record, call

UNDER_WAY = 6  # For each of a lab's two curators. A lab takes 32 uploads at once.
CONTEXT_VERSION = "SpectraMesh-Context-Version"
REPLACING = 0.12  # Replacements come on top of the other operations, at this share of their rate.


def seen_at(reading):
    """When the context's version was read, if that succeeded."""
    return reading["began"] if reading and reading["status"] == 412 and "present" in reading["body"] else None


def version_header(reading):
    return {CONTEXT_VERSION: reading["body"]["present"]["context_version"]} if seen_at(reading) else {}


class Curator:
    def __init__(self, layout, record):
        self.layout, self.record, self.waiting = layout, record, []

    def at(self, lab, node, *request, **more):
        method, path, *body = request
        self.waiting.append(node)
        outcome = call(self.layout["urls"][node], method, path, self.layout["labs"][lab]["token"], *body, **more)
        self.waiting.remove(node)
        return {"lab": lab, "node": node, **outcome}

    def send(self, lab, node, name, why, timeout=60, seen=None, **options):
        """`seen` is the outcome of `read_context` for the deposit that it replaces."""
        body = data.deposit_bytes(name)
        query = urlencode({"name": name, **options, **({"unidentified": "keep"} if len(data.unidentified(name)) else {}), **(context_of(name) if self.layout["has_contexts"] else {})})
        outcome = self.at(lab, node, "POST", f"/v1/deposits?{query}" + "&skip_invalid=true" * (data.flaw(name) == "skip"), body, timeout=timeout, headers=version_header(seen))
        if isinstance(outcome["body"], dict):
            outcome["body"].pop("warnings", None)
        if "new" not in options and self.is_in_doubt(lab, outcome):
            self.record.note("doubt", name=name, **outcome)
            return self.send(lab, node, name, why, timeout, seen, new="true", **options)
        self.record.note("deposit", name=name, why=why, timeout=timeout, replaces=options.get("replace"), seen_at=seen_at(seen), **outcome)
        return outcome

    def is_in_doubt(self, lab: str, outcome: dict) -> bool:
        """A lone node may lose its disk between a withdrawal and the saving of its hashes. It then asks about every file, as copies.md says."""
        question = isinstance(outcome["body"], dict) and outcome["body"].get("question")
        first, *others = self.layout["labs"][lab]["nodes"]
        is_excused = not others and self.record.has_lost_disk(first)
        return bool(is_excused and question and question["possible"] and not question["same"] and not question["withdrawn"])

    def put_context(self, lab, node, receipt, context, headers):
        return self.at(lab, node, "PUT", f"/v1/deposits/{receipt['deposit']}/context", json.dumps(context), headers={"If-Match": f'"{receipt["digest"]}"', **headers})

    def read_context(self, lab, node, receipt):
        """A version that no context has gets 412 with the present one, which costs less than the whole list."""
        return self.put_context(lab, node, receipt, {}, {CONTEXT_VERSION: "none"})

    def withdrawal(self, lab, node, name, receipt, why="withdraw"):
        digest = receipt["digest"] if why == "withdraw" else "0" * 64
        outcome = self.at(lab, node, "DELETE", f"/v1/deposits/{receipt['deposit']}", headers={"If-Match": f'"{digest}"'})
        self.record.note("withdrawal", name=name, number=receipt["deposit"], digest=digest, why=why, **outcome)
        return outcome

    def listing(self, lab, node, final=False):
        outcome = self.at(lab, node, "GET", "/v1/deposits", timeout=20)
        self.record.note("listing", final=final, **outcome)
        return outcome["body"]["deposits"] if outcome["status"] == 200 else None


class Worker(Curator):
    def __init__(self, layout, record, shared, seed, lab, number, ballast=()):
        super().__init__(layout, record)
        self.shared, self.seed, self.lab, self.number = shared, seed, lab, number
        self.nodes, self.rng = layout["labs"][lab]["nodes"], random.Random(f"{seed} {lab} {number}")
        self.saved, self.gone, self.lock, self.scale = [], [], threading.Lock(), Scale(list(ballast))
        self.slot, self.readings = list(layout["labs"]).index(lab) * 2 + number, Counter()
        self.versions, self.correcting = itertools.count(1), threading.Lock()

    def node(self):
        """Any node, unless requests are piling up at it: a paused node must not stop the deposits at its peers."""
        return self.rng.choice([node for node in self.nodes if self.waiting.count(node) < 2] or self.nodes)

    def is_over(self):
        return self.shared.stop.value or self.shared.leaver.value == list(self.layout["labs"]).index(self.lab)

    def until(self, attempt, *statuses):
        while not self.shared.done.value:
            if (outcome := attempt(self.node()))["status"] in statuses:
                return outcome
            time.sleep(0.3)

    def withdraw(self, name, receipt):
        if self.rng.random() < 0.05:
            self.withdrawal(self.lab, self.node(), name, receipt, "wrong digest")
            self.saved.append((name, receipt))
        else:
            self.withdraw_run(name, receipt)

    def withdraw_run(self, name, receipt):
        """If the deposit has been replaced, the list says which one to withdraw."""
        while (outcome := self.until(lambda node: self.withdrawal(self.lab, node, name, receipt), 200, 204, 409)) and outcome["status"] == 409:
            rows = {row["deposit"]: row for row in self.listing(self.lab, self.node()) or ()}
            if (successor := rows.get(rows.get(receipt["deposit"], {}).get("replaced_by"))) and successor["name"][:1].isdigit():
                return self.withdraw_run(successor["name"], successor)
            time.sleep(0.3)
        if outcome:
            self.gone.append(name)
            if self.rng.random() < 0.3:
                self.send(self.lab, self.node(), name, "withdrawn")
            if self.rng.random() < 0.15 and not data.flaw(data.origin(name)):
                self.send(self.lab, self.node(), data.copy(name), "copy")

    def next_reading(self, name):
        """Researchers look for its marker from now on."""
        run = data.origin(name)
        with self.lock:
            self.readings[run] += 1
            self.shared.readings[2 * self.slot:2 * self.slot + 2] = [int(run.rpartition(".")[2]), self.readings[run]]
            return data.reading(run, self.readings[run])

    def deposit(self):
        rng, slot = self.rng, self.slot
        with self.lock:
            self.shared.sent[slot] += 1
            name, fate = f"{self.seed}.{self.lab}.{self.number}.{self.shared.sent[slot]}", rng.random()
        if fate < 0.04:  # The curator hangs up, and never asks again.
            self.scale.abandoned += data.spectra(name)
            return self.send(self.lab, self.node(), name, "abandoned", timeout=rng.uniform(0.002, 0.05))
        twin = threading.Thread(target=self.send, args=(self.lab, self.node(), name, "twin")) if fate < 0.15 else threading.Thread()
        twin.start()
        outcome = self.until(lambda node: self.send(self.lab, node, name, "new"), 200, 201, 400, 409)
        twin.join()
        if outcome and outcome["status"] < 300:
            self.saved.append((name, outcome["body"]))

    def choose(self):
        rng, draw = self.rng, self.rng.uniform(0, 1 + REPLACING)
        if draw > 1 and self.saved and not data.flaw(data.origin(self.saved[place := rng.choice([-1, rng.randrange(len(self.saved))])][0])):
            return (Replacer(self, *self.saved.pop(place)).replace,)
        if draw < 0.14 and self.saved:
            return self.withdraw, *self.saved.pop(rng.choice([-1, rng.randrange(len(self.saved))]))
        if draw < 0.20 and self.saved:
            return self.send, self.lab, self.node(), rng.choice(self.saved)[0], "again"
        if draw < 0.23 and self.gone:
            return self.send, self.lab, self.node(), rng.choice(self.gone), "withdrawn"
        return (self.listing, self.lab, self.node()) if draw < 0.24 else (self.deposit,)

    def work(self, rate):
        """Open loop, up to a limit on what is under way."""
        threads = []
        while not self.is_over():
            time.sleep(self.rng.expovariate(rate * (1 + REPLACING)))
            if len(threads := [thread for thread in threads if thread.is_alive()]) < UNDER_WAY:
                surplus = self.scale.surplus(self.saved)
                for act, *arguments in [self.choose()] + ([(self.withdraw_run, *surplus)] if surplus else []):
                    threads.append(threading.Thread(target=act, args=arguments))
                    threads[-1].start()
        for thread in threads:
            thread.join()

    def correction(self, node, name, receipt, context):
        """If the version cannot be read, that is the outcome."""
        seen = self.read_context(self.lab, node, receipt)
        outcome = self.put_context(self.lab, node, receipt, context, version_header(seen)) if seen_at(seen) else seen
        self.record.note("correction", name=name, number=receipt["deposit"], context=context, seen_at=seen_at(seen), **outcome)

    def correct_once(self, name, receipt):
        """One at a time, at any node. One that fails is not repeated."""
        with self.correcting:
            if self.layout["has_contexts"]:
                self.correction(self.rng.choice(self.nodes), name, receipt, context_of(name, next(self.versions)))

    def correct(self):
        """Often the same few deposits."""
        rng = random.Random(f"corrections {self.seed} {self.lab} {self.number}")
        while not self.is_over():
            if saved := list(self.saved):
                self.correct_once(*rng.choice(rng.choice([saved[:4], saved[-1:], saved])))
            time.sleep(min(5, rng.expovariate(0.7)))

    def change_policy(self, node, change, may_loosen):
        """If the version cannot be read, that is the outcome."""
        if may_loosen:
            if (version := self.at(self.lab, node, "GET", "/v1/policy/version"))["status"] != 200:
                return version
            change = {**change, "based_on": version["body"]}
        return self.at(self.lab, node, "PATCH", "/v1/policy", json.dumps(change))

    def govern(self):
        while not self.is_over():
            researcher, permission = self.rng.choice(WATCHED), self.rng.choice(["blocked", "blocked", "standard", "trusted", None])
            outcome = self.change_policy(self.node(), {"researchers": {f"researcher-{researcher:04}": permission}}, may_loosen=permission != "blocked")
            self.record.note("policy", researcher=researcher, permission=permission or "trusted", asked=permission, **outcome)
            time.sleep(min(12, self.rng.expovariate(0.4)))


def curate(layout, shared, folder, seed, rate, ballast):
    record, threads = Record(folder, "log-curators"), []
    record.note_thread_errors()
    for place, lab in enumerate(layout["labs"]):
        workers = [Worker(layout, record, shared, seed, lab, number, ballast[lab][number::2]) for number in (0, 1)]
        threads += [threading.Thread(target=worker.work, args=(rate / 2,)) for worker in workers]
        threads += [threading.Thread(target=worker.correct) for worker in workers if layout["has_contexts"]]
        threads += [threading.Thread(target=Worker(layout, record, shared, seed, lab, 2).govern)] * (place % 2)
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
