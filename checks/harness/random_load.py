"""Batches at random times, whatever becomes of earlier ones, from a process of their own. Needs numpy."""

import asyncio
import json
import multiprocessing
import random
import re
import time
from collections import Counter
from collections.abc import Container, Iterable
from contextlib import suppress
from typing import Any, NamedTuple

from .bulk_spectra import common_queries
from .ports import split
from .scene import Scene
from .spectra import Spectrum
from .wire import message


class Outcome(NamedTuple):
    sent: float
    took: float
    status: int
    missing: Any
    stale: bool


class Load:
    """Default searches of these `spectra`, or of so many random ones, until `stop` or for `seconds`."""

    def __init__(self, mesh: Scene, rate: float, spectra: int | list[Spectrum] = 20, researchers: Iterable[int] | None = None,
                 url: str | None = None, seconds: float = 600, own_connections: bool = False) -> None:
        self.tokens = [mesh.token(one) for one in researchers or range(len(mesh.layout["researchers"]))]
        self.bodies = [json.dumps({"spectra": common_queries(spectra) if isinstance(spectra, int) else spectra}).encode() for _ in range(20)]
        self.address, self.own_connections = split((url or mesh.layout["gateways"][0]).removeprefix("http://")), own_connections
        self.idle: dict[str | None, list[tuple[asyncio.StreamReader, asyncio.StreamWriter]]] = {}
        self.outcomes: list[Outcome] = []
        self.stopped, (self.results, theirs) = multiprocessing.RawValue("b"), multiprocessing.Pipe(False)
        multiprocessing.get_context("fork").Process(target=lambda: theirs.send(asyncio.run(self.offer(rate, seconds))), daemon=True).start()

    def stop(self) -> list[Outcome]:
        self.stopped.value = 1
        return sorted(self.results.recv(), key=lambda one: one.sent)

    async def offer(self, rate: float, seconds: float) -> list[Outcome]:
        due, end, tasks, turn = time.time(), time.time() + seconds, set(), 0
        while not self.stopped.value and time.time() < end:
            due, turn = due + random.expovariate(rate), turn + 1
            if due > time.time() or turn % 20 == 0:
                await asyncio.sleep(max(0, due - time.time()))
            tasks.add(task := asyncio.create_task(self.ask(self.tokens[turn % len(self.tokens)], random.choice(self.bodies))))
            task.add_done_callback(tasks.discard)
        await asyncio.gather(*tasks)
        return self.outcomes

    async def ask(self, token: str, body: bytes) -> None:
        sent, status, coverage = time.time(), 0, {}
        with suppress(OSError, asyncio.IncompleteReadError):
            status, text = await asyncio.wait_for(self.exchange(token, body), 4)
            if status == 200:
                at = text.index(b'"coverage":') + 11
                coverage = json.JSONDecoder().raw_decode(text[at : at + 60000].decode(errors="ignore"))[0]
        self.outcomes.append(Outcome(sent, time.time() - sent, status, coverage.get("missing"), coverage.get("stale_members", False)))

    async def exchange(self, token: str, body: bytes) -> tuple[int, bytes]:
        pool = self.idle.setdefault(token if self.own_connections else None, [])
        while pool and pool[-1][0].at_eof():
            pool.pop()[1].close()
        reader, writer = pool.pop() if pool else await asyncio.open_connection(*self.address)
        try:
            writer.write(message("POST", "/v1/search", token, body, {"Content-Type": "application/json"}))
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            text = await reader.readexactly(int(re.findall(rb"content-length: (\d+)", head)[0]))
        except BaseException:
            writer.close()
            raise
        if b"connection: close" in head:
            writer.close()
        else:
            pool.append((reader, writer))
        return int(head[9:12]), text


def word(one: Outcome, ignored: Container[str] = ()) -> str:
    if one.status != 200:
        return f"refused {one.status}" if one.status else "no reply"
    reasons = sorted({reason for lab, reason in one.missing.items() if lab not in ignored})
    return "lacks " + "/".join(reasons) if reasons else "stale_members" if one.stale else "late" if one.took > 1 else "good"


def tally(outcomes: Iterable[Outcome], start: float = 0, end: float = float("inf"), ignored: Container[str] = ()) -> dict[str, int]:
    chosen = [one for one in outcomes if start <= one.sent < end]
    waits = sorted(one.took for one in chosen if one.status == 200) or [0]
    return {
        "all": len(chosen),
        **dict(Counter(word(one, ignored) for one in chosen).most_common()),
        "p50_ms": round(1000 * waits[len(waits) // 2]),
        "p99_ms": round(1000 * waits[len(waits) * 99 // 100]),
    }


def good_share(counts: dict[str, int]) -> float:
    return counts.get("good", 0) / max(1, counts["all"])
