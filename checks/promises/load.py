"""Researchers: open loop, on kept connections, timed by the kernel so that a starved client makes no answer look late."""
import json
import os
import random
import selectors
import socket
import struct
import time
import weakref
import zlib
from collections import defaultdict, deque
from urllib.parse import quote, urlsplit

from ..harness.wire import Session, stamp_arrivals
from . import data
from .contexts import FILTERS
from .omitted import Fetcher
from .replicates import RESEARCHERS
from .sequences import bare
from .wire import Record

PATIENCE = 30  # Seconds beyond the deadline: longer than any pause.
IN_FLIGHT = 250  # For each gateway and process.
WATCHED = (1, 2)  # The researchers whose permissions change.
BAD = [({"k": 0}, 400), ({"nonsense": 1}, 400), ({"precursor_ppm": 5, "precursor_da": 1}, 400), ({"labs": ["no-such-lab"]}, 400), ({}, 401)]


def has_ended(link):
    """A gateway that stops closes its idle connections, and Linux dates an answer that is still unread anew when the end joins it."""
    try:
        return not link.recv(1, socket.MSG_PEEK)
    except OSError:
        return False


class Client:
    def __init__(self, layout, shared, folder, seed, name):
        self.layout, self.shared, self.seed = layout, shared, seed
        self.record, self.rng = Record(folder, "search-" + name), random.Random(f"{seed} {name}")
        self.selector, self.idle, self.open = selectors.DefaultSelector(), defaultdict(list), {}
        self.flying, self.seen, self.labs = defaultdict(int), deque(maxlen=400), list(layout["labs"])
        self.sessions, self.lists = weakref.WeakKeyDictionary(), Fetcher(layout, folder)

    # What is asked.

    def aims(self, count):
        """Deposits that are being sent, were sent lately, or are old, and the latest replacements."""
        found = []
        for _ in range(count):
            curator = self.rng.randrange(len(self.shared.sent))
            newest = self.shared.sent[curator]
            back = self.rng.choice([self.rng.randrange(8), self.rng.randrange(60), self.rng.randrange(newest + 1)])
            stem, (run, serial) = f"{self.seed}.{self.labs[curator // 2]}.{curator % 2}", self.shared.readings[2 * curator:2 * curator + 2]
            found.append(data.reading(f"{stem}.{run}", serial) if self.rng.random() < 0.12 else f"{stem}.{max(0, newest - back)}")
        return found

    def search(self, options, size, aims=0, deadline=1000, **more):
        which = self.aims(aims) + self.rng.choices(range(data.OPTIONS[options][1]), k=min(size, 200 - aims))
        return {"kind": "search", "options": options, "which": which, "deadline_ms": deadline, "scope": {}, **more}

    def main(self):
        options = self.rng.choices(["default", "heavy", "floor", "best", "spectra", "ppm", "shifted"], [30, 40, 14, 10, 2, 2, 2])[0]
        size = self.rng.choices([1, 5, 20, 60, 200], [20, 25, 25, 20, 10] if options in ("heavy", "floor", "best") else [35, 35, 22, 7, 1])[0]
        return self.search(options, size, self.rng.choice([0, 4]) if options in ("default", "floor") else 0)

    def witness(self):
        """Only markers, so that most labs are ruled out unasked."""
        return self.search(self.rng.choice(["default", "floor"]), 0, self.rng.choice([1, 3, 30]))

    def hurried(self):
        return self.search("default", self.rng.choice([1, 1, 3]), deadline=self.rng.choice([1, 12, 22, 30, 30, 50, 50, 100, 300]),
                           gateway=self.shared.target.value if self.shared.target.value >= 0 else None)

    def watched(self):
        ask = self.rng.choice([self.lookup, self.witness] + [lambda: self.search(self.rng.choice(["default", "spectra", "floor"]), 3)] * 3)()
        return {**ask, "researcher": self.rng.choice(WATCHED)}

    def scoped(self):
        ask = self.search(self.rng.choice(["default", "default", "floor", "spectra"]), self.rng.choice([1, 8]))
        ask["which"] += self.aims(6) if ask["options"] != "spectra" else []
        members = [lab for place, lab in enumerate(self.labs) if place != self.shared.leaver.value]
        for option in self.rng.sample(["labs", "exclude_labs", "as_of", "after", "as_of", "after"], self.rng.choice([1, 1, 2])):
            if option.endswith("labs"):
                ask["scope"][option] = self.rng.sample(members, self.rng.randint(1, len(members) - 1))
            elif self.seen:
                gateway, counts = self.rng.choice([self.seen[-1], self.rng.choice(self.seen)])
                if counts := {lab: count for lab, count in counts.items() if lab in members}:
                    ask["scope"][option] = counts
                    ask.update({"counted_by": gateway} if option == "as_of" else {})
        return ask

    def lookup(self):
        peptide = data.marker(self.aims(1)[0])[1] if self.rng.random() < 0.4 else data.any_peptide(self.rng)
        return {"kind": "lookup", "peptide": peptide, "deadline_ms": self.rng.choice([1000, 1000, 3000]), "scope": {}}

    def in_context(self):
        ask = self.rng.choice([self.lookup, self.witness, self.scoped] + [lambda: self.search(self.rng.choice(["default", "spectra", "floor"]), 5, 5)] * 2)()
        ask["scope"].update({"where": self.rng.choice(FILTERS)} if self.rng.random() < 0.7 else {"context": True})
        return {**ask, "researcher": self.rng.choice(WATCHED)} if self.rng.random() < 0.3 else ask

    def sequences(self):
        """A researcher of their own sends these, since thousands of sequences make one heavy."""
        asked = [bare(self.lookup()["peptide"]) for _ in range(self.rng.choices([1, 10, 100, 2000], [30, 45, 24, 1])[0])]
        narrowed = self.rng.choice([self.lookup, self.scoped, self.in_context])()
        return {**self.lookup(), **{key: narrowed[key] for key in ("scope", "counted_by") if key in narrowed}, "sequences": asked,
                "researcher": self.rng.choice([0, 0, *WATCHED]) if len(asked) <= 10 else 0}

    def sightings(self):
        options, narrowed = self.rng.choice(["seen", "seen", "seen_loosely", "seen_finely"]), self.rng.choice([self.lookup, self.lookup, self.scoped, self.in_context])()
        return self.search(options, self.rng.choice([1, 5, 20]), 4, self.rng.choice([1000, 3000]), kind="sightings",
                           **{key: narrowed[key] for key in ("scope", "counted_by", "researcher") if key in narrowed})

    def new_option(self):
        return self.search(self.rng.choice(["default", "floor"]), 5, 2, scope={"from_deposit": self.rng.choice([2, 5, 40])}, expected=400)

    def costly(self):
        options = self.rng.choices(["long", "wide", "open"], [5, 4, 1])[0]
        return self.search(options, 1 if options == "open" else 3, deadline=self.rng.choice([1000, 3000, 5000, 8000]))

    def patient(self):
        """It may outlast the erasing of a deposit that its pin counts."""
        return self.search(self.rng.choice(["default", "long"]), 4, deadline=self.rng.choice([15000, 25000]))

    def large(self):
        """Answers of up to 3 MB. Some readers take them slowly, or only after a rest."""
        return self.search("long", self.rng.choice([60, 200]), deadline=self.rng.choice([300, 1000, 1000, 2000]),
                           reader=self.rng.choice([None, None, "slow", "resting"]))

    def identify(self):
        return self.search("identify", self.rng.choice([1, 20]), kind="identify")

    def bad(self):
        scope, status = self.rng.choice(BAD)
        return self.search("default", 1, kind="bad", scope=scope, expected=status)

    def encode(self, ask):
        token = "wrong" if ask.get("expected") == 401 else self.layout["tokens"][ask["researcher"]]
        if "sequences" in ask:
            line, body = "POST /v1/peptides", json.dumps({"sequences": ask["sequences"], "deadline_ms": ask["deadline_ms"], **ask["scope"]}).encode()
        elif ask["kind"] == "lookup":
            line, body = f"GET /v1/peptides?peptide={quote(ask['peptide'])}&deadline_ms={ask['deadline_ms']}", b""
            where = ";".join(f"{field}={value}" for field, values in ask["scope"].get("where", {}).items() for value in values)
            line += f"&where={quote(where)}" * bool(where) + "&context=true" * ("context" in ask["scope"])
        else:
            line = f"POST /v1/{ask['kind']}" if ask["kind"] in ("identify", "sightings") else "POST /v1/search"
            body = data.batch_bytes(ask["which"], {**data.OPTIONS[ask["options"]][0], **ask["scope"], "deadline_ms": ask["deadline_ms"]})
        return f"{line} HTTP/1.1\r\nHost: mesh\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body

    # How it is asked.

    def launch(self, ask, due):
        gateways = list(self.layout["gateways"])
        ask["gateway"] = gateway = self.rng.choice(gateways) if ask.get("gateway") is None else gateways[ask["gateway"]]
        ask.setdefault("researcher", self.rng.randrange(3, 3 + RESEARCHERS if data.has_replicates and ask["stream"] == "main" else len(self.layout["tokens"])))
        if self.flying[gateway] >= IN_FLIGHT:
            return
        request, link, idle = self.encode(ask), None, self.idle[gateway]
        while idle and not link and not ask.get("reader"):
            link, since = idle.pop()
            try:
                link.recv(1)
                since = 0  # It was closed.
            except BlockingIOError:
                pass
            except OSError:
                since = 0
            if since < time.time() - 2:
                link = link.close()
        ask.update(due=due, began=time.time(), status=None, reused=bool(link))
        if not link:
            link = socket.socket()
            link.setblocking(False)
            stamp_arrivals(link, 1 << (15 if ask.get("reader") else 24))
            address = urlsplit(self.layout["gateways"][gateway])
            link.connect_ex((address.hostname, address.port))
            if address.scheme == "https":
                self.sessions[link] = Session()
        if link in self.sessions:
            request = self.sessions[link].seal(request)
        self.open[link] = {"ask": ask, "out": memoryview(request), "in": bytearray(), "need": None, "wake": None}
        self.flying[gateway] += 1
        self.selector.register(link, selectors.EVENT_WRITE | selectors.EVENT_READ)

    def serve(self, link, ready):
        state = self.open[link]
        ask, reply, session = state["ask"], state["in"], self.sessions.get(link)
        try:
            if not ready & selectors.EVENT_READ:
                ask.setdefault("wrote", time.time())
                state["out"] = state["out"][link.send(state["out"]):]
                if not state["out"]:
                    ask["sent"] = time.time()
                    self.selector.modify(link, selectors.EVENT_READ)
                    if ask.get("reader") == "resting" and (not session or session.is_open):
                        self.rest(link, ask["deadline_ms"] / 1000 * self.rng.uniform(0.5, 1.5))
                return
            chunk, stamps, _, _ = link.recvmsg(1 << 18, 64)
        except BlockingIOError:
            return
        except OSError as error:
            return self.finish(link, type(error).__name__)
        if not chunk:
            return self.finish(link, "cut short" if reply else "closed")
        seconds, nanoseconds = struct.unpack("qq", stamps[0][2]) if stamps else (time.time(), 0)
        if session and not (chunk := self.unseal(link, chunk, seconds + nanoseconds / 1e9)):
            return
        reply += chunk
        ask["got"], ask["stamped"] = seconds + nanoseconds / 1e9, bool(stamps)
        ask.setdefault("first", ask["got"])
        if state["need"] is None and (end := reply.find(b"\r\n\r\n")) >= 0:
            line, *lines = reply[:end].decode("latin-1").lower().split("\r\n")
            state["head"] = head = {name: value.strip() for name, _, value in (each.partition(":") for each in lines)}
            ask.update(head_status=int(line.split()[1]), type=head.get("content-type"), retry_after=head.get("retry-after"), length=int(head.get("content-length", -1)))
            state["body"], state["need"] = end + 4, end + 4 + ask["length"]
        if state["need"] is not None and len(reply) >= state["need"]:
            self.finish(link, None)
        elif ask.get("reader") == "slow":
            self.rest(link, 0.02)

    def unseal(self, link, chunk, came):
        """What a chunk of TLS holds of the reply. The end of the handshake lets the request go out."""
        state, session = self.open[link], self.sessions[link]
        try:
            plain = session.unseal(chunk)
            if not session.is_open and (more := session.seal()):
                state["ask"]["handshake"], state["out"] = came - state["ask"].pop("sent"), memoryview(more)
                self.selector.modify(link, selectors.EVENT_WRITE | selectors.EVENT_READ)
            return plain
        except OSError as error:
            self.finish(link, type(error).__name__)

    def rest(self, link, seconds):
        self.selector.unregister(link)
        self.open[link]["wake"] = time.time() + seconds

    def finish(self, link, error):
        state = self.open.pop(link)
        ask = state["ask"]
        self.flying[ask["gateway"]] -= 1
        if not state["wake"]:
            self.selector.unregister(link)
        if not error and ask["got"] > ask["began"] + ask["deadline_ms"] / 1000 and state["head"].get("connection") != "close":
            ask["bears_the_ends_stamp"] = has_ended(link)
        if error or state["out"] or ask.get("reader") or state["head"].get("connection") == "close":
            link.close()
        else:
            self.idle[ask["gateway"]].append((link, time.time()))
        if error:
            ask.update(error=error, got=time.time(), received=len(state["in"]))
        else:
            body = bytes(state["in"][state["body"]:])
            ask.update(status=ask["head_status"], body=zlib.compress(body, 1))
            self.lists.notice(body, ask["gateway"])
            if ask["status"] == 200 and ask["stream"] == "witness" and (covered := json.loads(body)["coverage"]["covered"]):
                self.seen.append((ask["gateway"], covered))
            if ask["stream"] == "main" and ask["status"] == 200 and body.startswith(b'{"status":"complete"') and ask["got"] < ask["due"] + 1:
                with self.shared.good.get_lock():
                    self.shared.good.value += 1
        if error and ask["stream"] == "main" and self.layout.get("is_upgraded") and "first_gateway" not in ask:
            # As every client of ours does when a gateway's port is closed. The batch's second still runs from when it was due.
            ask["handed_on"], gateways = True, list(self.layout["gateways"])
            again = {key: ask[key] for key in ("kind", "stream", "options", "which", "deadline_ms", "scope", "researcher")}
            self.launch({**again, "first_gateway": ask["gateway"], "gateway": gateways.index(ask["gateway"]) - 1}, ask["due"])
        self.record.note("search", **ask)

    def run(self, rates):
        """`rates` maps each stream to a function that gives its requests a second."""
        due, tidied = {stream: time.time() for stream in rates}, 0
        while self.open or not self.shared.stop.value:
            now = time.time()
            for stream, rate in rates.items():
                for _ in range(20):
                    if due[stream] > now or self.shared.stop.value:
                        break
                    if rate():
                        if stream == "main":
                            with self.shared.offered.get_lock():
                                self.shared.offered.value += 1
                        self.launch({**getattr(self, stream)(), "stream": stream}, due[stream])
                    due[stream] = max(due[stream], now - 1) + (self.rng.expovariate(rate()) if rate() else 0.05)
            for key, ready in self.selector.select(0.002):
                self.serve(key.fileobj, ready)
            if now > tidied + 0.01:
                tidied = now
                for link, state in list(self.open.items()):
                    if now > state["ask"]["began"] + state["ask"]["deadline_ms"] / 1000 + PATIENCE:
                        self.finish(link, "silent")
                    elif state["wake"] and state["wake"] < now:
                        state["wake"] = None
                        self.selector.register(link, selectors.EVENT_READ)


def main_load(layout, shared, folder, seed, number, of):
    Client(layout, shared, folder, seed, f"main{number}").run({"main": lambda: shared.rate.value / of})


def side_load(layout, shared, folder, seed):
    fixed = {"witness": 15, "watched": 12, "scoped": 8, "lookup": 5, "costly": 3, "patient": 2, "identify": 1, "bad": 0.5}
    fixed.update({"in_context": 15, "sequences": 3} if layout["has_contexts"] else {})
    fixed.update({"sightings": 4} if layout["has_sightings"] else {})
    fixed.update({"new_option": 8} if layout.get("has_made_up_level") else {})
    Client(layout, shared, folder, seed, "side").run({**{stream: (lambda rate=rate: rate) for stream, rate in fixed.items()},
                                                      "hurried": lambda: shared.hurried.value, "large": lambda: shared.large.value})


def watchdog(shared, folder, core):
    """Notes how late a sleeper wakes on each core. That explains a violation, and excuses none."""
    os.sched_setaffinity(0, [core])
    record = Record(folder, f"log-watch{core}")
    while not shared.stop.value:
        before = time.time()
        time.sleep(0.01)
        if (late := time.time() - before - 0.01) > 0.01:
            record.note("woke_late", core=core, late=late)
