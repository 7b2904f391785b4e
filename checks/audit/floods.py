"""One party tries to stop everyone, while another researcher and a curator work. See README.md.

Both come from the same address. Floods go only to the mesh that this starts on the loopback
address, and each is bounded in count and in time.
"""

import argparse
import json
import multiprocessing
import random
import re
import resource
import select
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from ..harness import wire
from ..harness.ports import free_address
from .mesh import Mesh

FLOOD_SECONDS = 12
BATCHES_PER_SECOND = 20
MAX_GATEWAY_BYTES = 10 ** 9
# How soon a lab must be idle once the clients of costly searches have gone.
CANCEL_SECONDS = 3
PROCESSES = multiprocessing.get_context("spawn")
# It joins during a flood and is never started, so it alone may be missing.
NEW_LAB = "newcomer"
LONG_HEAD = b"POST /v1/search HTTP/1.1\r\nX-Long: " + b"x" * 15000


class Flood(NamedTuple):
    """So many connections, which send the openings in turn and read nothing."""
    url: str
    count: int
    openings: list
    renew: bool = False  # Those that the server has closed are replaced every second.
    pause: float = 0  # Between two connections.


def search(token, seed, size, charge=2, **options):
    rng = random.Random(seed)
    queries = [{"id": f"q{number}", "precursor_mz": round(rng.uniform(450, 900), 4), "charge": charge,
                "mz": [round(rng.uniform(150, 1400), 4) for _ in range(60)],
                "intensity": [rng.randrange(100, 9999) for _ in range(60)]} for number in range(size)]
    return wire.message("POST", "/v1/search", token, json.dumps({"spectra": queries, **options}).encode())


def hold(flood, reports):
    url, count, openings, renew, pause = flood
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    until, links, poller, opened = time.time() + FLOOD_SECONDS, {}, select.poll(), 0
    while True:
        for _ in range(count - len(links)):
            if time.time() > until:
                break
            try:
                link = wire.connect(url, 2)
                links[link.fileno()], opened = link, opened + 1
                poller.register(link, select.POLLRDHUP)
                link.sendall(openings[(opened - 1) % len(openings)])
                time.sleep(pause)
            except OSError:
                pass  # Turning us away is allowed.
        time.sleep(max(0, min(1 if renew else FLOOD_SECONDS, until - time.time())))
        if time.time() >= until:
            break
        for number, _ in poller.poll(0):
            poller.unregister(number)
            links.pop(number).close()
    statuses = Counter()
    for link in links.values():
        link.setblocking(False)
        try:
            statuses[link.recv(12)[9:].decode("latin-1") or "closed"] += 1
        except OSError as error:
            statuses["open" if isinstance(error, BlockingIOError) else "closed"] += 1
        link.close()
    reports.put({"opened": opened, "wanted": count, **statuses})


def research(urls, requests, answers, stop, reports):
    """Open loop. A batch is good if it is complete, on time, and has the hits that it had on a calm mesh."""
    def ask(number):
        which = number % len(requests)
        outcome = wire.exchange(urls[number % len(urls)], requests[which], 10, time.time)
        wait = outcome["got"] - outcome["began"]
        if outcome["status"] != 200:
            return f"status {outcome['status']}", wait
        coverage = outcome["body"]["coverage"]
        if outcome["body"]["status"] != "complete" and (coverage.get("stale_members") or set(coverage["missing"]) != {NEW_LAB}):
            return f"partial {sorted(set(outcome['body']['coverage']['missing'].values()))}", wait
        return "wrong" if outcome["body"]["results"] != answers[which] else "late" if wait > 1 else "good", wait

    with ThreadPoolExecutor(64) as pool:
        asked, start = [], time.time()
        while not stop.wait(max(0, start + len(asked) / BATCHES_PER_SECOND - time.time())):
            asked.append(pool.submit(ask, len(asked)))
    outcomes, waits = zip(*(each.result() for each in asked))
    reports.put({"batches": Counter(outcomes), "longest_wait_ms": round(max(waits) * 1000)})


class Floods:
    def __init__(self, mesh):
        self.mesh, self.urls, self.deposits = mesh, list(mesh.gateways.values())[:2], 0
        honest, *self.others = (each["token"] for each in mesh.file["researchers"])
        self.token = self.others[0]
        self.requests = [search(honest, seed, size) for seed, size in enumerate([1, 10, 30, 100, 200])]
        calm = [wire.exchange(self.urls[0], each, 10, time.time)["body"] for each in self.requests * 3][-5:]
        assert all(answer["status"] == "complete" for answer in calm), "the calm mesh gave a partial answer"
        self.answers = [answer["results"] for answer in calm]

    def flood(self, targets, meanwhile=lambda: None):
        began, reports = time.time(), PROCESSES.Queue()
        for target in targets:
            PROCESSES.Process(target=hold, args=(target, reports)).start()
        time.sleep(FLOOD_SECONDS / 3)
        problems = self.deposit() + (meanwhile() or [])
        time.sleep(max(0, began + FLOOD_SECONDS - 1 - time.time()))
        sockets_mb = round(int(re.search(r"TCP:.* mem (\d+)", Path("/proc/net/sockstat").read_text())[1]) * 4096 / 1e6)
        floods = [reports.get(timeout=120) for _ in targets]
        if any(flood["opened"] < flood["wanted"] for flood in floods):
            problems.append("the flood did not reach its size")
        return {"all_sockets_mb": sockets_mb, "floods": floods, "problems": problems}

    def deposit(self):
        """Its precursor lies beyond every honest query's."""
        self.deposits += 1
        lab = self.mesh.labs["lab-0000"]
        body = f"BEGIN IONS\nPEPMASS=235.6341\nCHARGE=2+\nSEQ=PEPK\n300.{self.deposits} 5\nEND IONS\n".encode()
        request = wire.message("POST", "/v1/deposits?name=honest", lab["token"], body)
        status = wire.exchange(lab["deposit_url"], request, 10, time.time)["status"]
        return [] if status == 201 else [f"a deposit got status {status}"]

    def idle(self, opening=b""):
        """No token, at the gateways and at a lab."""
        urls = [*self.urls, self.mesh.labs["lab-0000"]["deposit_url"]]
        return self.flood([Flood(url, 9000, [opening], renew=True) for url in urls])

    def long_heads(self):
        return self.idle(LONG_HEAD)

    def idle_with_token(self):
        request = wire.message("GET", "/healthz", self.token)
        return self.flood([Flood(url, 9000, [request], renew=True) for url in self.urls])

    def idle_at_nodes(self):
        """At the registrar and at every directory replica, while a lab and two nodes join through both."""
        registrar = free_address()
        folder, binary = self.mesh.folder, self.mesh.binary
        replicas = [re.search(r'\blisten = "(.*)"', Path(self.mesh.nodes[name]["argv"][-1]).read_text())[1]
                    for name in self.mesh.named("directory")]

        def join():
            problems = []
            for lab, node in ((NEW_LAB, NEW_LAB), ("lab-0001", "second-node"), ("lab-0001", "third-node")):
                invitation = folder / f"{node}.invitation"
                is_further = lab != NEW_LAB
                self.mesh.command("admin", "invite", lab, "--node", node, *["--add-node"] * is_further, "--registrar", registrar, "-o", invitation)
                others = len(self.mesh.named("lab", lab)) + (node == "third-node")
                peers = [f"--peer-listen={free_address()}", *(f"--peer={free_address()}" for _ in range(others))] * is_further
                joined = subprocess.run([binary, "join", invitation, "--dir", folder / node, "--no-start", *peers],
                                        capture_output=True, text=True, timeout=60)
                problems += [f"{node} could not join: {joined.stderr[:200]}"] if joined.returncode else []
            return problems

        process = self.mesh.spawn([binary, "admin", "serve", "--listen", registrar, "--mesh", folder / "mesh"], "registrar")
        try:
            time.sleep(1)
            return self.flood([Flood(f"//{each}", 9000, [b""], renew=True) for each in [registrar, *replicas]], join)
        finally:
            process.kill()
            self.mesh.command("admin", "revoke-lab", NEW_LAB)

    def halves(self, token):
        """Large bodies, and then smaller and smaller ones for whatever room those leave."""
        def half(size):
            return wire.message("POST", "/v1/search", token, b" " * size, {"Content-Length": size + 1})

        return Flood(self.urls[0], 340, [half(1_900_000)] * 300 + [half(1_000_000 >> n // 2) for n in range(40)],
                     pause=0.01)

    def unfinished(self):
        return self.flood([self.halves(self.token)])

    def unfinished_at_once(self):
        return self.flood([self.halves(self.token)._replace(pause=0)])

    def unfinished_from_many(self):
        return self.flood([self.halves(token) for token in self.others])

    def unread_answers(self, token, width):
        """They are asked for slowly enough to be served. At 0.5 each has 3 MB, and at 0.1 it fits a socket's buffer."""
        request = search(token, 0, 200, k=100, distinct="spectrum", precursor_da=width, deadline_ms=60000)
        return Flood(self.urls[0], 1000, [request], pause=0.008)

    def unread(self, width=0.5):
        return self.needing("200", self.flood([self.unread_answers(self.token, width)]))

    def unread_small(self):
        return self.unread(width=0.1)

    def unread_pages(self):
        """No token. Each connection asks for a page 200 times over."""
        pages = wire.message("GET", "/web/example.mgf") * 200
        return self.needing("200", self.flood([Flood(self.urls[0], 9000, [pages])]))

    def everything(self):
        """Several parties at one gateway, for the sum of what they can make it hold."""
        heads = Flood(self.urls[0], 9000, [LONG_HEAD], renew=True)
        unread = [self.unread_answers(token, 0.1) for token in self.others[3:5]]
        return self.flood([heads, *map(self.halves, self.others[:3]), *unread])

    def costly(self, size, **options):
        request = search(self.token, 0, size, charge=None, deadline_ms=60000, **options)
        return [Flood(url, 550, [request]) for url in self.urls]

    def abandoned(self, size=200, provoking="open"):
        result = self.needing(provoking, self.flood(self.costly(size, precursor_da=500, fragment_da=0.5)))
        return self.then_idle(result, "its clients had gone")

    def abandoned_small(self):
        """Those that are admitted end before their clients go, so this is about serving them and refusing the others."""
        return self.needing("200", self.abandoned(size=25, provoking="429"))

    def nearly_costly(self):
        """The most work that does not count as costly."""
        return self.then_idle(self.flood(self.costly(200, precursor_ppm=490, k=20)), "its clients had gone")

    def revoked(self):
        """The clients stay, and their token goes. The last scene, since the token is lost."""
        seen = {"problems": []}

        def revoke():
            self.mesh.command("admin", "revoke-researcher", self.mesh.file["researchers"][1]["name"])
            return self.then_idle(seen, "the token was revoked")["problems"]

        result = self.flood(self.costly(200, precursor_da=500, fragment_da=0.5), revoke)
        return {**seen, **result}

    def needing(self, state, result):
        if not any(flood.get(state) for flood in result["floods"]):
            result["problems"].append(f"the flood did not provoke its case: no connection ended as {state}")
        return result

    def then_idle(self, result, after):
        def seconds_used():
            fields = Path(f"/proc/{self.mesh.nodes['lab-0000']['pid']}/stat").read_text().rpartition(")")[2].split()
            return (int(fields[11]) + int(fields[12])) / 100

        time.sleep(CANCEL_SECONDS)
        before = seconds_used()
        time.sleep(2)
        result["lab_cores"] = round((seconds_used() - before) / 2, 2)
        if result["lab_cores"] > 0.3:
            result["problems"].append(f"the lab was still at work {CANCEL_SECONDS} s after {after}")
        return result

    def play(self, scene):
        stop, reports = PROCESSES.Event(), PROCESSES.Queue()
        PROCESSES.Process(target=research, args=(self.urls, self.requests, self.answers, stop, reports)).start()
        try:
            time.sleep(1)
            result = getattr(self, scene)()
            time.sleep(2)
        finally:
            stop.set()
        result.update(reports.get(timeout=120))
        result["problems"] += [f"{count} batches: {what}" for what, count in result["batches"].items() if what != "good"]
        result["problems"] += [f"{name} has ended" for name in self.mesh.nodes if not self.mesh.is_alive(name)]
        peak = max(peak_bytes(self.mesh.nodes[name]["pid"]) for name in self.mesh.gateways if self.mesh.is_alive(name))
        result["problems"] += ["a gateway took over 1 GB"] if peak > MAX_GATEWAY_BYTES else []
        return {"scene": scene, "gateway_peak_mb": round(peak / 1e6), **result}


def peak_bytes(pid):
    """The most that was resident since the last call."""
    peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    return peak


SCENES = ["idle", "long_heads", "idle_with_token", "idle_at_nodes", "unfinished", "unfinished_at_once",
          "unfinished_from_many", "unread", "unread_small", "unread_pages", "everything",
          "abandoned", "abandoned_small", "nearly_costly", "revoked"]


def main():
    parser = argparse.ArgumentParser(prog="python3 -m checks.audit.floods")
    parser.add_argument("--binary", type=Path, default=Path("target/release/spectramesh"))
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--scene", action="append", choices=SCENES, help="by default, all")
    parser.add_argument("flags", nargs="*", help="after --, more flags for `spectramesh up`")
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    mesh = Mesh(options.binary.resolve(), options.dir.resolve(),
                ["--labs", "4", "--lab-sizes", "5000000,100000,100000,100000", "--researchers", "7", *options.flags])
    has_failed = False
    try:
        floods = Floods(mesh)
        for scene in options.scene or SCENES:
            result = floods.play(scene)
            print(json.dumps(result), flush=True)
            has_failed |= bool(result["problems"])
    finally:
        mesh.stop()
    return has_failed


if __name__ == "__main__":
    sys.exit(main())
