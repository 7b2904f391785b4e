"""Measures how often a gateway that loses its core answers late. See README.md.

Far labs cannot answer in 50 ms, so every batch runs to its cut-off. Each stop outlasts the time that the
gateway has left then. So an answer is late whenever a stop falls between its last look at the clock and its write.
"""

import argparse
import json
import multiprocessing
import os
import random
import selectors
import signal
import sys
import threading
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from ..harness import wire
from . import hostile
from .mesh import Mesh
from .scenes import starved

DEADLINE_MS = 50
STOP_SECONDS = 0.04
CONNECTIONS = 48


class Caller:
    """One batch in flight. The connection is kept, so that a stamp is that of the answer and not of a closing."""

    def __init__(self, url, token, selector):
        body = json.dumps({"spectra": [hostile.SPECTRUM], "precursor_da": 5, "deadline_ms": DEADLINE_MS}).encode()
        self.request = wire.message("POST", "/v1/search", token, body)
        self.url, self.selector, self.link = url, selector, None

    def ask(self):
        if not self.link:
            self.link = wire.TimedLink(self.url, 10)
        self.link.send(self.request)
        self.sent, self.reply = time.time(), b""
        self.selector.register(self.link.socket, selectors.EVENT_READ, self)

    def hear(self):
        """The status and the milliseconds past the deadline, once the reply is whole."""
        try:
            data = self.link.receive()
        except ConnectionError:
            data = None
        self.reply += data or b""
        status = "hung up" if data is None else wire.parse(self.reply).get("status")
        if not status:
            return None
        self.selector.unregister(self.link.socket)
        past_ms = (self.link.came - self.sent) * 1000 - DEADLINE_MS if status == 200 else None
        if data is None or b"connection: close" in self.reply.lower():
            self.link.close()
            self.link = None
        return status, past_ms


def call(url, tokens, until):
    selector, rng, statuses, answers = selectors.DefaultSelector(), random.Random(url), Counter(), []
    due = {Caller(url, tokens[number % len(tokens)], selector): 0 for number in range(CONNECTIONS)}
    while time.time() < until or len(due) < CONNECTIONS:
        for caller in [caller for caller, at in due.items() if at <= time.time() < until]:
            del due[caller]
            caller.ask()
        for key, _ in selector.select(0.001):
            if outcome := key.data.hear():
                status, past_ms = outcome
                statuses[status] += 1
                answers += [past_ms] if status == 200 else []
                # Without a random rest, all would be in step after each stop.
                due[key.data] = time.time() + rng.uniform(0, 0.03)
        if time.time() > until + 30:
            raise TimeoutError(f"{url} neither answered nor refused")
    return statuses, answers


def interrupt(mesh, gateway, until, stops):
    rng = random.Random(gateway)
    while time.time() < until:
        time.sleep(rng.uniform(0.04, 0.12))
        mesh.signal(gateway, signal.SIGSTOP)
        time.sleep(STOP_SECONDS)
        mesh.signal(gateway, signal.SIGCONT)
        stops.append(gateway)


def measure(mesh, options):
    tokens, stops = [each["token"] for each in mesh.file["researchers"]], []
    with multiprocessing.get_context("spawn").Pool(len(mesh.gateways)) as pool, ExitStack() as hardships:
        until = time.time() + options.seconds
        for gateway, core in zip(mesh.gateways, sorted(os.sched_getaffinity(0)) * len(mesh.gateways)):
            if options.hardship == "starved":
                hardships.enter_context(starved(mesh, gateway, core, rivals=4))
            elif options.hardship == "stopped":
                thread = threading.Thread(target=interrupt, args=(mesh, gateway, until, stops))
                thread.start()
                hardships.callback(thread.join)
        outcomes = pool.starmap(call, [(url, tokens, until) for url in mesh.gateways.values()], 1)
    statuses = sum((statuses for statuses, _ in outcomes), Counter())
    answers = sorted(ms for _, answers in outcomes for ms in answers)
    late = [round(ms, 2) for ms in answers if ms > 0]
    figures = {"hardship": options.hardship, "stops": len(stops), "statuses": statuses, "late": len(late),
               "median_ms_left": answers and round(-answers[len(answers) // 2], 1)}
    if stops and statuses[200]:
        # A stop meets a given answer with the chance: the gap, over the running time between two stops.
        running = options.seconds * len(mesh.gateways) - len(stops) * STOP_SECONDS
        figures["gap_us"] = round(len(late) / statuses[200] * running / len(stops) * 1e6, 1)
    return {**figures, "load": round(os.getloadavg()[0]), "late_ms": late}


def main():
    parser = argparse.ArgumentParser(prog="python3 -m checks.audit.late_answers")
    parser.add_argument("--binary", type=Path, default=Path("target/release/spectramesh"))
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--hardship", choices=["stopped", "starved", "none"], default="stopped")
    parser.add_argument("--tls", action="store_true", help="the gateways speak TLS")
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    mesh = Mesh(options.binary.resolve(), options.dir.resolve(),
                ["--labs", "8", "--spectra-per-lab", "2000", "--researchers", "16", "--wan", "global"])
    try:
        if options.tls:
            mesh.speak_tls()
        figures = measure(mesh, options)
    finally:
        mesh.stop()
    print(json.dumps(figures))
    return bool(figures["late"] or figures["statuses"]["hung up"]) or not figures["statuses"][200]


if __name__ == "__main__":
    sys.exit(main())
