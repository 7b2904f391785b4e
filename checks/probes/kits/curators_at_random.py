"""A curator who gives random orders about two runs, through proxies that delay and repeat them."""

import http.client
import json
import random
import re
import socket
from dataclasses import dataclass

from checks.harness.client import call
from checks.harness.launcher import run
from checks.harness.relays import Relay, hang_up
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.verdict import within
from checks.probes.kits.curators_model import Model, Order
from checks.probes.kits.unidentified_runs import write_run, write_table

TABLES, WHOLE_RUN = [(), range(1, 11), range(1, 21), range(21, 31)], range(1, 41)
HELD_SHARE = 0.25
CHANGE = re.compile(rb"POST /v1/deposits|PUT |DELETE ")
WEIGHTS = {
    "deposit": 5,
    "answered": 1.5,
    "post": 3,
    "keep": 1.2,
    "watch": 2.5,
    "withdraw": 2.5,
    "retire": 0.5,
    "correct": 1.5,
    "put": 1,
    "deliver": 4,
    "overtake": 7,
}


def scans_of(file, scans):
    return frozenset(100 * file + scan for scan in scans)


class Proxy(Relay):
    """It keeps a copy of each change, and answers 504 in place of the lab while it `holds`."""

    holds, copies = False, ()

    def carry(self, way, source, sink):
        change = b""
        try:
            while data := source.recv(1 << 16):
                if way or not (change or CHANGE.match(data)):
                    sink.sendall(data)
                    continue
                head, end, body = (change := change + data).partition(b"\r\n\r\n")
                if end and len(body) == int((re.search(rb"(?i)content-length: (\d+)", head) or [0, 0])[1]):
                    self.copies.append(change)
                    source.sendall(b"HTTP/1.1 504 Gateway Timeout\r\ncontent-length: 0\r\nconnection: close\r\n\r\n") if self.holds else sink.sendall(change)
                    change = b""
        except OSError:
            pass
        hang_up(source, sink)


@dataclass(eq=False)
class Copy:
    request: bytes
    order: Order
    step: int
    line: socket.socket | None = None
    """A node has all of it but the last byte."""


class Curator:
    def __init__(self, mesh, lab, seed):
        self.mesh, self.about, self.dice, self.home = mesh, mesh.layout["labs"][lab], random.Random(seed), mesh.folder / f"seed-{seed}"
        self.urls = [node["status_url"] for node in mesh.nodes("lab") if node["lab"] == self.about["name"]]
        self.proxies = [Proxy(url.removeprefix("http://")) for url in self.urls]
        (self.home / "watched").mkdir(parents=True)
        self.files = [write_run(self.home / name, sorted(scans_of(file, WHOLE_RUN))) for file, name in enumerate(("watched/run0.mgf", "run1.mgf"))]
        self.model, self.story, self.late, self.faults, self.held_share = Model(), [], [], [], HELD_SHARE
        self.watched_table, self.held_table, self.approvals, self.own_tables = 0, 0, {}, 0

    def play(self, steps):
        """Stops at the first step that breaks a rule."""
        self.model.rows = self.rows()
        while len(self.story) < steps and not self.faults:
            getattr(self, self.dice.choices(*zip(*WEIGHTS.items(), strict=True))[0])()
        for proxy in self.proxies:
            proxy.shut()

    def rows(self):
        """The list, once all nodes give the same."""

        def agreed():
            replies = [call(f"{url}/v1/deposits?confirmed=true", self.about["token"]) for url in self.urls]
            fields = ("deposit", "retired", "replaced_by", "context", "context_version")
            lists = [[{key: row.get(key) for key in fields} for row in body["deposits"]] if status == 200 else None for status, body in replies]
            return lists if None not in lists and all(other == lists[0] for other in lists) else None

        assert (lists := within(60, agreed, pause=0.02)), "the nodes give no list, or different ones"
        return {row["deposit"]: row for row in lists[0]}

    def order(self, kind, **more):
        return Order(kind, self.model.view(), **more)

    def note(self, order, told, is_confirmed, receipt=None):
        self.story.append(told.replace(f"{self.home}/", ""))
        self.faults += self.model.note(order, is_confirmed, receipt, self.rows())

    def through_a_proxy(self, order, send, must_succeed=False):
        """`send` takes a URL, and gives what it did, whether that was confirmed, and the receipt."""
        proxy = self.dice.choice(self.proxies)
        must_succeed &= self.held_share < 1
        proxy.holds, proxy.copies = not must_succeed and self.dice.random() < self.held_share, []
        told, is_confirmed, receipt = send(f"http://{proxy.address}")
        self.note(order, told + " (held)" * proxy.holds, is_confirmed, receipt)
        self.faults += ["an order that has named and seen all is refused"] * (must_succeed and not is_confirmed)
        for request in proxy.copies:
            # Most copies of what has arrived are harmless.
            if not proxy.holds and self.dice.random() < 0.6:
                continue
            self.late.append(copy := Copy(request, order, len(self.story)))
            if proxy.holds and order.kind == "upload" and self.dice.random() < 0.3 and sum(bool(it.line) for it in self.late) < 4:
                copy.line = socket.create_connection(proxy.target, 60)
                copy.line.sendall(request[:-1])

    def command(self, order, *words, must_succeed=False):
        def send(url):
            done = run(*words, "--retry-for", 60 * (must_succeed and self.held_share < 1), "--url", url, "--token", self.about["token"])
            receipt = json.loads(done.stdout.splitlines()[-1]) if "--json" in words and done.returncode == 0 else None
            return f"{' '.join(map(str, words))}: exit {done.returncode} {done.stderr[:150]!r}", done.returncode == 0, receipt

        self.through_a_proxy(order, send, must_succeed)

    def request(self, order, method, path, body, headers):
        def send(url):
            status, reply = call(url + path, self.about["token"], body, method, more=headers)
            return f"{method} {path} {order.file or body} {headers}: {status}", status in (200, 201), reply if status in (200, 201) else None

        self.through_a_proxy(order, send)

    def pick(self, numbers):
        """Mostly a deposit that a copy on its way would change."""
        named = [it for copy in self.late[-2:] for it in (copy.order.replace, copy.order.number, *copy.order.revive[-1:]) if it in numbers]
        return self.dice.choice(named if named and self.dice.random() < 0.8 else numbers[-3:])

    def upload(self, file, table, scans):
        """With random answers."""
        dice, model = self.dice, self.model
        own = [number for number in model.sharing(scans) if not model.rows[number].get("replaced_by")]
        order = self.order("upload", file=file, table=table, scans=scans, has_labels=bool(table), has_context=dice.random() < 0.5)
        order.replace = dice.choice([None, "known", "known", *own[-2:] * 2, *list(model.rows)[-2:]])
        order.beside, order.revive = ([it for it in some if it != order.replace] * (dice.random() < 0.7) for some in (model.live(), model.gone()))
        return order

    def run_deposit(self, order, files, **more):
        words = [f"--{flag}={','.join(map(str, numbers))}" for flag, numbers in (("beside", order.beside), ("revive", order.revive)) if numbers]
        order.files = files
        self.command(
            order, "deposit", *files, *words, *[f"--replace={order.replace}"] * bool(order.replace), *["--disease=Ebola"] * order.has_context, "--json", **more
        )

    def files_for(self, file, table, scans, is_whole):
        labels = ["--identifications", write_table(self.home / f"{file}-{table}.tsv", sorted(scans_of(file, scans)))] if table else []
        return [self.files[file], *labels, *["--keep-unidentified"] * is_whole]

    def deposit(self):
        file, table = int(self.dice.random() < 0.2), self.dice.randrange(len(TABLES))
        is_whole = not table or self.dice.random() < 0.6
        order = self.upload(file, table, scans_of(file, WHOLE_RUN if is_whole else TABLES[table]))
        self.run_deposit(order, self.files_for(file, table, TABLES[table], is_whole))

    def answered(self):
        """A table that is new to the lab, with an answer for every deposit. A lab that refused everything would keep all other rules."""
        self.own_tables += 1
        file, scans, model = self.dice.randrange(2), [*range(1, 4 + self.own_tables % 7), 31 + self.own_tables // 7], self.model
        order = self.order(
            "upload", file=file, table=f"own{self.own_tables}", scans=scans_of(file, scans), has_labels=True, has_context=self.dice.random() < 0.5
        )
        order.replace = self.dice.choice([it for it in model.sharing(order.scans) if it in model.live()] or [None])
        order.beside, order.revive = [it for it in model.live() if it != order.replace], model.gone()
        self.run_deposit(order, self.files_for(file, order.table, scans, False), must_succeed=True)

    def keep(self):
        """Sends a live deposit's own files with --replace."""
        if own := [it for it in self.model.live() if self.model.made[it].files]:
            its = self.model.made[self.pick(own)]
            order = self.order("upload", file=its.file, table=its.table, scans=its.scans, has_labels=its.has_labels, replace="known")
            self.run_deposit(order, its.files)

    def post(self):
        """A library by plain HTTP. Its spectra without labels are kept or skipped, so one file has two readings."""
        file, table, is_whole = int(self.dice.random() < 0.2), self.dice.randrange(1, len(TABLES)), self.dice.random() < 0.5
        labelled = scans_of(file, TABLES[table])
        body = library(sorted(labelled)) + "".join(mgf(peptide_number(scan)) for scan in sorted(scans_of(file, WHOLE_RUN) - labelled))
        order = self.upload(f"library {file}-{table}", table, scans_of(file, WHOLE_RUN) if is_whole else labelled)
        order.may_double, headers = not order.replace, {}
        if self.dice.random() < 0.4:
            status, removals = call(f"{self.dice.choice(self.urls)}/v1/removals?confirmed=true", self.about["token"])
            headers = {"SpectraMesh-Seen": "{tag}/{deposits}/{kept}".format(**removals)} if status == 200 else {}
        answers = {
            "beside": ",".join(map(str, order.beside)),
            "revive": ",".join(map(str, order.revive)),
            "replace": order.replace,
            "disease": "Ebola" * order.has_context,
        }
        query = "".join(f"&{name}={value}" for name, value in answers.items() if value)
        self.request(order, "POST", f"/v1/deposits?name=a.mgf&{'unidentified=keep' if is_whole else 'skip_invalid=true'}{query}", body.encode(), headers)

    def watch(self):
        folder = self.home / "watched"
        if self.dice.random() < 0.4:
            self.watched_table = self.dice.randrange(1, len(TABLES))
            write_table(folder / "run0.tsv", TABLES[self.watched_table])
        if self.dice.random() < 0.6:
            listed = run("lab", "approve", folder, "--all", "--yes").stdout
            self.story.append(f"lab approve --all: {listed.splitlines()[:1]}")
            # An approval is for the bytes that were held, and for the deposits that it has shown.
            self.approvals |= {self.held_table: (listed, self.model.view())} if "approved" in listed else {}
            if self.dice.random() < 0.4:
                return
        (shown, approved), self.held_table = self.approvals.get(self.watched_table, ("", None)), self.watched_table
        replace = int(named[1]) if (named := re.search(r"WITHDRAWS deposit (\d+)", shown)) else "known"
        order = self.order(
            "upload",
            file=0,
            table=self.watched_table,
            scans=scans_of(0, WHOLE_RUN),
            has_labels=bool(self.watched_table),
            replace=replace,
            approved=approved,
            has_context=True,
            is_standing=True,
        )
        self.command(order, "lab", "watch", folder, "--once", "--settle", 0, "--keep-unidentified", "--disease=Ebola")

    def withdraw(self):
        if numbers := [it for it, row in self.model.rows.items() if not row.get("replaced_by") or self.dice.random() < 0.2]:
            order = self.order("withdraw", number=self.pick(numbers))
            self.command(order, "withdraw", order.number, "--yes", must_succeed=order.number in self.model.live() and self.dice.random() < 0.7)

    def retire(self):
        if live := self.model.live():
            order = self.order("retire", number=self.pick(live))
            done = self.mesh.run("admin", "retire", self.about["name"], order.number, "--yes")
            self.note(order, f"admin retire {order.number}: exit {done.returncode}", done.returncode in (0, 3))

    def correct(self):
        if live := self.model.live():
            order = self.order("correct", number=self.pick(live))
            self.command(order, "lab", "context", order.number, "--disease=", f"--tissue=t{len(self.story)}", must_succeed=self.dice.random() < 0.4)

    def put(self):
        if live := self.model.live():
            order = self.order("correct", number=self.pick(live))
            headers = {"SpectraMesh-Context-Version": order.saw.context_version(order.number)} if self.dice.random() < 0.4 else {}
            self.request(order, "PUT", f"/v1/deposits/{order.number}/context", json.dumps({"tissue": f"t{len(self.story)}"}).encode(), headers)

    def overtake(self):
        """An order is held up, another overtakes it, and then the first arrives."""
        first = self.dice.choice([self.deposit, self.deposit, self.answered, self.post, self.post, self.watch, self.put])
        second = self.dice.choice([self.withdraw] * 5 + [self.keep, self.keep, self.correct, self.retire, self.answered, self.deposit, self.post])
        self.held_share, before = 1, len(self.late)
        first()
        self.held_share, held = 0, self.late[before:]
        if not self.faults:
            second()
        self.held_share = HELD_SHARE
        for copy in held:
            self.deliver(copy)

    def deliver(self, copy=None):
        """A recent copy reaches a node, whether or not its original did."""
        if not self.late or self.faults:
            return
        copy = copy or self.dice.choice(self.late[-4:])
        if self.dice.random() < 0.6:
            self.late.remove(copy)
        is_begun, copy.line, line = bool(copy.line), None, copy.line or socket.create_connection(self.dice.choice(self.proxies).target, 60)
        with line:
            try:
                line.sendall(copy.request[-1:] if is_begun else copy.request)
                (reply := http.client.HTTPResponse(line)).begin()
                status, body = reply.status, reply.read()
            except (OSError, http.client.HTTPException):
                status, body = 0, b""
        is_confirmed = status in (200, 201)
        self.model.counts["late"] += 1
        self.note(
            copy.order, f"{'the end' if is_begun else 'a copy'} of step {copy.step} gets {status}", is_confirmed, json.loads(body) if is_confirmed else None
        )
