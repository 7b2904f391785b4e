"""What the probes of the search path share: bounded streams of batches, their tally, network faults, and shifted clocks."""
import http.client
import json
import os
import random
import struct
import subprocess
import sys
import threading
import time
import urllib.parse
import urllib.request
from collections import Counter, namedtuple
from contextlib import suppress

# `status` is the HTTP status, or 0 without a reply. `missing` is None unless it is 200.
Outcome = namedtuple("Outcome", "sent took status missing")
RESIDUES, PRECURSOR = "LVNELTEFAK", 582.3190  # every order of these residues has this precursor at charge 2


def peaks(rng, count=50):
    return {"mz": [round(rng.uniform(150, 1200), 3) for _ in range(count)], "intensity": [rng.randint(5, 100) for _ in range(count)]}


def queries(count, seed=0, peak_count=50):
    rng = random.Random(seed)
    return [{"precursor_mz": PRECURSOR, "charge": 2, **peaks(rng, peak_count)} for _ in range(count)]


def library(count, seed=0):
    """An MGF file whose entries are all candidates of `queries`."""
    rng, parts = random.Random(f"library {seed}"), []
    for _ in range(count):
        lines = "".join(f"{mz} {height}\n" for mz, height in zip(*peaks(rng).values()))
        parts.append(f"BEGIN IONS\nPEPMASS={PRECURSOR}\nCHARGE=2+\nSEQ={''.join(rng.sample(RESIDUES, 10))}\n{lines}END IONS\n")
    return "".join(parts).encode()


def read_mgf(path):
    spectra = []
    for line in path.read_text().splitlines():
        if line == "BEGIN IONS":
            spectra.append({"mz": [], "intensity": []})
        elif line.startswith("PEPMASS="):
            spectra[-1]["precursor_mz"] = float(line[8:].split()[0])
        elif line.startswith("CHARGE="):
            spectra[-1]["charge"] = int(line[7:].rstrip("+"))
        elif line[:1].isdigit():
            mz, height = line.split()[:2]
            spectra[-1]["mz"].append(float(mz))
            spectra[-1]["intensity"].append(float(height))
    return spectra


class Stream:
    """Batches from `connections` threads, until `stop` or for at most `longest` seconds.

    With a `rate`, they are sent on a fixed schedule. Without one, each thread sends its next batch when the last has come back, and
    pauses after a refusal or a partial answer. `researchers` take turns.
    """

    def __init__(self, mesh, researchers, request, rate=None, connections=1, gateway=0, longest=115):
        self.outcomes, self.stopped, self.body = [], threading.Event(), json.dumps(request).encode()
        self.address, self.patience = urllib.parse.urlparse(mesh.layout["gateways"][gateway]).netloc, request.get("deadline_ms", 1000) / 1000 + 2
        self.tokens, self.rate, self.began, self.turns = [mesh.token(one) for one in researchers], rate, time.monotonic(), iter(range(10**9))
        self.end = self.began + longest
        self.threads = [threading.Thread(target=self.send, daemon=True) for _ in range(connections)]
        for thread in self.threads:
            thread.start()

    def send(self):
        connection = http.client.HTTPConnection(self.address, timeout=self.patience)
        for turn in self.turns:
            if self.stopped.wait(max(0, self.began + turn / self.rate - time.monotonic()) if self.rate else 0) or time.monotonic() > self.end:
                return connection.close()
            sent, status, missing = time.monotonic(), 0, None
            try:
                connection.request("POST", "/v1/search", self.body, {"Authorization": "Bearer " + self.tokens[turn % len(self.tokens)]})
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

    def stop(self, wait=True):
        self.stopped.set()
        for thread in self.threads if wait else []:
            thread.join()

    def between(self, start, end):
        return [outcome for outcome in list(self.outcomes) if start <= outcome.sent < end]


def word(outcome, ignored=()):
    if outcome.status != 200:
        return f"refused {outcome.status}" if outcome.status else "no reply"
    reasons = sorted({reason for lab, reason in outcome.missing.items() if lab not in ignored and reason != "excluded"})
    return "lacks a lab: " + "/".join(reasons) if reasons else "good"


def tally(outcomes, ignored=()):
    return dict(Counter(word(outcome, ignored) for outcome in outcomes).most_common())


def good_share(outcomes, ignored=()):
    return tally(outcomes, ignored).get("good", 0) / max(1, len(outcomes))


def set_faults(mesh, text=""):
    """Needs a mesh with --network-faults."""
    (mesh.folder / "faults.new").write_text(text)
    os.replace(mesh.folder / "faults.new", mesh.folder / "faults.toml")


def cuts(some, others):
    """Both ways, between two lists of nodes."""
    some, others = (json.dumps([node["name"] for node in nodes]) for nodes in (some, others))
    return f"[[cuts]]\nfrom = {some}\nto = {others}\n[[cuts]]\nfrom = {others}\nto = {some}\n"


def slow_links(nodes, mbit_per_s):
    return f"[[slow_links]]\nnodes = {json.dumps(nodes)}\nmbit_per_s = {mbit_per_s}\n"


def metric(url, name):
    with suppress(OSError), urllib.request.urlopen(url + "/metrics", timeout=2) as reply:
        return next((float(line.split()[1]) for line in reply.read().decode().splitlines() if line.startswith(f"spectramesh_{name} ")), None)


def fill(mesh, entries=20):
    """Gives every lab a small library that every one of `queries` concerns, and waits until a search covers them all."""
    from checks.probes.kits.scene import until
    for lab in range(len(mesh.layout["labs"])):
        until("a deposit is taken", lambda: mesh.deposit(lab, library(entries, lab)) == 201)

    def is_ready():
        status, answer = mesh.search(queries(1))
        return status == 200 and answer["status"] == "complete" and min(answer["coverage"]["covered"].values()) > 0
    until("every deposit is searched", is_ready)


CLOCK_SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static int (*real)(clockid_t, struct timespec *);
static volatile long *seconds;
__attribute__((constructor)) static void start(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    seconds = mmap(0, 2 * sizeof(long), PROT_READ, MAP_SHARED, open(getenv("CLOCK_SHIFT"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) start();
    int outcome = real(clock, time);
    if (clock == CLOCK_MONOTONIC) time->tv_sec += seconds[0];
    if (clock == CLOCK_REALTIME) time->tv_sec += seconds[1];
    return outcome;
}
"""


def with_shiftable_clocks(mesh, name):
    """Restarts a node. Returns it, and a function that shifts the clocks of all nodes so restarted by whole seconds. Needs `cc`."""
    (source := mesh.folder / "shim.c").write_text(CLOCK_SHIM)
    if subprocess.run(f"cc -shared -fPIC -o '{source.with_suffix('.so')}' '{source}' -ldl", shell=True).returncode:
        print("the scene could not be staged: it needs a C compiler")
        sys.exit(2)
    (dial := mesh.folder / "shift").touch()
    with dial.open("r+b") as file:  # Truncating it would kill the nodes that have mapped it.
        file.write(struct.pack("ll", 0, 0))
    node = next(node for node in mesh.layout["nodes"] if node["name"] == name)
    mesh.kill(node)
    time.sleep(0.5)
    node["argv"] = ["env", f"LD_PRELOAD={source.with_suffix('.so')}", f"CLOCK_SHIFT={dial}", *node["argv"]]
    mesh.restart(node)

    def shift_clocks(monotonic=0, wall=0):
        with dial.open("r+b") as file:
            file.write(struct.pack("ll", monotonic, wall))
    return node, shift_clocks
