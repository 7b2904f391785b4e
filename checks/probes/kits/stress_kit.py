"""What the stress probes share: generated files, an open-loop load in its own process, and an operator's chores. Needs numpy and scene.py."""

import asyncio
import json
import multiprocessing
import os
import random
import re
import signal
import socket
import subprocess
import time
import urllib.error
import urllib.request
from collections import Counter, namedtuple
from contextlib import suppress
from pathlib import Path

import numpy as np
from checks.probes.kits.scene import BINARY, noise, until

CONTROL = bool(os.environ.get("CONTROL"))
LETTERS = "ADEFGHLNPQSTVWY"
MASSES = np.array(
    [
        71.03711,
        115.02694,
        129.04259,
        147.06841,
        57.02146,
        137.05891,
        113.08406,
        114.04293,
        97.05276,
        128.05858,
        87.03203,
        101.04768,
        99.06841,
        186.07931,
        163.06333,
    ]
)
Outcome = namedtuple("Outcome", "sent took status missing stale")


def peak_lists(rng, count, peaks):
    return [
        "".join(f"{mz:.3f} {height}\n" for mz, height in zip(np.sort(rng.uniform(150, 1400, peaks)).tolist(), rng.integers(5, 99, peaks).tolist()))
        for _ in range(count)
    ]


def write_mgf(path, count, seed=0, peaks=20, annotated=True):
    """Doubly charged random peptides of 8 to 19 residues, with random peaks. Without `annotated` it is a run."""
    rng = np.random.default_rng(seed)
    pool = peak_lists(rng, min(count, 5000), peaks)
    with open(path, "w") as file:
        for first in range(0, count, 500):
            size, length = min(500, count - first), int(rng.integers(7, 19))
            residues = rng.integers(0, len(LETTERS), (size, length))
            precursors = ((MASSES[residues].sum(axis=1) + 128.09496 + 18.01056) / 2 + 1.00728).tolist()
            text = np.frombuffer(LETTERS.encode(), np.uint8)[residues].tobytes().decode()
            heads = [f"SEQ={text[n * length : (n + 1) * length]}K" if annotated else f"TITLE=scan={first + n}" for n in range(size)]
            file.write(
                "".join(
                    f"BEGIN IONS\nPEPMASS={mz:.4f}\nCHARGE=2+\n{head}\n{pool[pick]}END IONS\n"
                    for mz, head, pick in zip(precursors, heads, rng.integers(0, len(pool), size).tolist())
                )
            )
    return path


def _load(url, tokens, bodies, rate, seconds, stop, results, own_connections):
    host, port = url.removeprefix("http://").split(":")
    idle, outcomes = {}, []

    async def exchange(token, body):
        pool = idle.setdefault(token if own_connections else None, [])
        while pool and pool[-1][0].at_eof():
            pool.pop()[1].close()
        reader, writer = pool.pop() if pool else await asyncio.open_connection(host, int(port))
        try:
            writer.write(
                f"POST /v1/search HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {token}\r\n"
                f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode()
                + body
            )
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            text = await reader.readexactly(int(re.search(rb"content-length: (\d+)", head)[1]))
        except BaseException:
            writer.close()
            raise
        writer.close() if b"connection: close" in head else pool.append((reader, writer))
        return int(head[9:12]), text

    async def one(token, body):
        sent, status, coverage = time.time(), 0, {}
        with suppress(OSError, asyncio.IncompleteReadError, asyncio.TimeoutError):
            status, text = await asyncio.wait_for(exchange(token, body), 4)
            if status == 200:
                at = text.index(b'"coverage":') + 11
                coverage = json.JSONDecoder().raw_decode(text[at : at + 60000].decode(errors="ignore"))[0]
        outcomes.append(Outcome(sent, time.time() - sent, status, coverage.get("missing"), coverage.get("stale_members", False)))

    async def run():
        due, end, tasks, turn = time.time(), time.time() + seconds, set(), 0
        while not stop.value and time.time() < end:
            due, turn = due + random.expovariate(rate), turn + 1
            if due > time.time() or turn % 20 == 0:
                await asyncio.sleep(max(0, due - time.time()))
            tasks.add(task := asyncio.create_task(one(tokens[turn % len(tokens)], random.choice(bodies))))
            task.add_done_callback(tasks.discard)
        await asyncio.gather(*tasks)

    asyncio.run(run())
    results.send(outcomes)


class Load:
    """Default searches at random times, until `stop` or for `seconds`."""

    def __init__(self, mesh, rate, spectra=20, researchers=None, url=None, seconds=600, own_connections=False):
        tokens = [mesh.token(one) for one in researchers or range(len(mesh.layout["researchers"]))]
        precursor = lambda: round((sum(random.choices(MASSES.tolist(), k=random.randint(8, 12))) + 146.10552) / 2 + 1.00728, 4)  # Most labs hold such masses.
        short = lambda one: {
            **one,
            "precursor_mz": precursor(),
            "mz": [round(mz, 3) for mz in one["mz"]],
            "intensity": [round(height) for height in one["intensity"]],
        }
        bodies = [json.dumps({"spectra": [short(one) for one in noise(spectra)]}).encode() for _ in range(20)]
        self.stopped, (self.results, theirs) = multiprocessing.RawValue("b"), multiprocessing.Pipe(False)
        multiprocessing.get_context("fork").Process(
            target=_load, daemon=True, args=(url or mesh.layout["gateways"][0], tokens, bodies, rate, seconds, self.stopped, theirs, own_connections)
        ).start()

    def stop(self):
        self.stopped.value = 1
        return sorted(self.results.recv(), key=lambda one: one.sent)


def word(one, ignored=()):
    if one.status != 200:
        return f"refused {one.status}" if one.status else "no reply"
    reasons = sorted({reason for lab, reason in one.missing.items() if lab not in ignored})
    return "lacks " + "/".join(reasons) if reasons else "stale_members" if one.stale else "late" if one.took > 1 else "good"


def tally(outcomes, start=0, end=float("inf"), ignored=()):
    chosen = [one for one in outcomes if start <= one.sent < end]
    waits = sorted(one.took for one in chosen if one.status == 200) or [0]
    return {
        "all": len(chosen),
        **dict(Counter(word(one, ignored) for one in chosen).most_common()),
        "p50_ms": round(1000 * waits[len(waits) // 2]),
        "p99_ms": round(1000 * waits[len(waits) * 99 // 100]),
    }


def good_share(counts):
    return counts.get("good", 0) / max(1, counts["all"])


def named(mesh, name):
    return next(node for node in mesh.layout["nodes"] if node["name"] == name)


def config(node):
    return Path(node["argv"][node["argv"].index("--config") + 1])


def setting(node, key):
    return json.loads(re.sub(r",\s*\]", "]", re.search(rf"^{key} = (\[[^\]]*\]|.*)$", config(node).read_text(), re.M)[1]))


def configure(node, key, value):
    config(node).write_text(re.sub(rf"^{key} = (\[[^\]]*\]|.*)$", f"{key} = {json.dumps(value)}", config(node).read_text(), flags=re.M))


def memory_mb(pid, field="VmRSS"):
    """0 if the process has ended."""
    with suppress(OSError, TypeError):
        return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024
    return 0


def stop(node, how=signal.SIGTERM):
    if memory_mb(node["pid"]):
        os.kill(node["pid"], how)
    until("the node ends", lambda: not memory_mb(node["pid"]))


def health(node, path="/healthz"):
    try:
        reply = urllib.request.urlopen(node["status_url"] + path, timeout=3)
        return reply.status, reply.read().decode().strip()
    except urllib.error.HTTPError as error:
        return error.status, error.read().decode().strip()
    except OSError:
        return 0, ""


def free_address():
    with socket.socket() as port:
        port.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{port.getsockname()[1]}"


def await_complete(mesh, seconds=60):
    until("an answer is complete", lambda: (reply := mesh.search(noise(5)))[0] == 200 and reply[1]["status"] == "complete", seconds)


def command(mesh, *arguments, **options):
    mesh.started.append(
        subprocess.Popen(
            [BINARY, *map(str, arguments), "--mesh", mesh.folder], text=True, **{"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, **options}
        )
    )
    return mesh.started[-1]
