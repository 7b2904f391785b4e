"""Bounded streams of batches from threads, and their tally."""

import http.client
import json
import threading
import time
from collections import Counter
from collections.abc import Container, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple

from .client import bearer, connection_to
from .scene import Scene
from .spectra import noise


class Outcome(NamedTuple):
    sent: float
    took: float
    status: int
    """0 without a reply."""
    missing: Any
    """The answer's missing labs. It says nothing unless the status is 200."""


class Stream:
    """Batches from `connections` threads, until `stop` or for at most `longest` seconds.

    With a `rate`, they are sent on a fixed schedule. Without one, each thread sends its next batch when the last has come back, and
    pauses after a refusal or a partial answer. `researchers` take turns.
    """

    def __init__(self, mesh: Scene, researchers: Iterable[int], request: dict[str, Any], rate: float | None = None, connections: int = 1,
                 gateway: int = 0, longest: float = 115) -> None:
        self.outcomes: list[Outcome] = []
        self.stopped, self.body = threading.Event(), json.dumps(request).encode()
        self.url, self.patience = mesh.layout["gateways"][gateway], request.get("deadline_ms", 1000) / 1000 + 2
        self.tokens, self.rate, self.began, self.turns = [mesh.token(one) for one in researchers], rate, time.monotonic(), iter(range(10**9))
        self.end = self.began + longest
        self.threads = [threading.Thread(target=self.send, daemon=True) for _ in range(connections)]
        for thread in self.threads:
            thread.start()

    def send(self) -> None:
        connection = connection_to(self.url, self.patience)
        for turn in self.turns:
            if self.stopped.wait(max(0, self.began + turn / self.rate - time.monotonic()) if self.rate else 0) or time.monotonic() > self.end:
                return connection.close()
            sent, status, missing = time.monotonic(), 0, None
            try:
                connection.request("POST", "/v1/search", self.body, bearer(self.tokens[turn % len(self.tokens)]))
                reply = connection.getresponse()
                text, status = reply.read(), reply.status
                if status == 200:
                    coverage = text.decode()[text.index(b'"coverage":') + 11:]
                    missing = json.JSONDecoder().raw_decode(coverage.lstrip())[0]["missing"]
            except (OSError, http.client.HTTPException):
                connection.close()
            self.outcomes.append(outcome := Outcome(sent, time.monotonic() - sent, status, missing))
            if not self.rate and word(outcome) != "good":
                self.stopped.wait(0.2 if status == 200 else 1)

    def stop(self, wait: bool = True) -> None:
        self.stopped.set()
        for thread in self.threads if wait else []:
            thread.join()

    def between(self, start: float, end: float) -> list[Outcome]:
        return [outcome for outcome in list(self.outcomes) if start <= outcome.sent < end]


def word(outcome: Outcome, ignored: Container[str] = ()) -> str:
    if outcome.status != 200:
        return f"refused {outcome.status}" if outcome.status else "no reply"
    reasons = sorted({reason for lab, reason in outcome.missing.items() if lab not in ignored and reason != "excluded"})
    return "lacks a lab: " + "/".join(reasons) if reasons else "good"


def tally(outcomes: Iterable[Outcome], ignored: Container[str] = ()) -> dict[str, int]:
    return dict(Counter(word(outcome, ignored) for outcome in outcomes).most_common())


def good_share(outcomes: Sequence[Outcome], ignored: Container[str] = ()) -> float:
    return tally(outcomes, ignored).get("good", 0) / max(1, len(outcomes))


@contextmanager
def load(mesh: Scene, batches_per_s: float, spectra: int, seconds: float = 110) -> Iterator[list[Outcome]]:
    """Standard batches from all researchers but the first, in turn, and each on a new connection. Gives a growing list."""
    seen: list[Outcome] = []
    done, batches, researchers = threading.Event(), [noise(spectra) for _ in range(8)], len(mesh.layout["researchers"]) - 1

    def ask(number: int) -> None:
        sent = time.monotonic()
        status, answer = mesh.search(batches[number % 8], researcher=1 + number % researchers)
        seen.append(Outcome(sent, time.monotonic() - sent, status, answer["coverage"]["missing"] if status == 200 and answer else {}))

    def offer() -> None:
        start = time.monotonic()
        for number in range(int(seconds * batches_per_s)):
            if done.wait(max(0, start + number / batches_per_s - time.monotonic())):
                return
            threading.Thread(target=ask, args=(number,), daemon=True).start()

    threading.Thread(target=offer, daemon=True).start()
    try:
        yield seen
    finally:
        done.set()


def outcomes(seen: Iterable[Outcome], start: float, end: float) -> Counter[str]:
    """How many of the batches that were sent in that time were complete, refused, or lacked a lab."""
    return Counter("complete" if status == 200 and not missing else "partial" if status == 200 else "refused"
                   for sent, _, status, missing in list(seen) if start <= sent < end)
