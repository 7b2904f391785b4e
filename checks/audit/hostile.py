"""Hostile clients. They are not faults: the mesh owes everyone else full service meanwhile."""

import gzip
import json
import multiprocessing
import random
import re
import time
from pathlib import Path

from ..harness import wire
from . import spectra

SPECTRUM = {"id": "a", "precursor_mz": 500.0, "charge": 2, "mz": [200.0], "intensity": [1.0]}
BAD_INPUT, BAD_TOKEN = [400, 413], [401, 403]


def bad_searches():
    for change in [{"k": 0}, {"k": 101}, {"k": -1}, {"k": 1e30}, {"colour": 1}, {"distinct": "lab"},
                   {"precursor_ppm": 1, "precursor_da": 1}, {"fragment_ppm": 1, "fragment_da": 1},
                   {"precursor_da": -1}, {"precursor_da": 1e308}, {"fragment_da": 2}, {"min_score": 2},
                   {"deadline_ms": 0}, {"deadline_ms": 2 ** 64}, {"isotope_errors": [2 ** 31]},
                   {"spectra": []}, {"spectra": None}]:
        yield str(change), json.dumps({"spectra": [SPECTRUM], **change}).encode()
    for change in [{"mz": [1.0, 2.0]}, {"charge": -2}, {"precursor_mz": "x"}, {"colour": 1},
                   {"precursor_mz": float("nan")}, {"precursor_mz": -5}, {"id": "x" * 1025},
                   {"mz": [200.0] * 200001, "intensity": [1] * 200001}]:
        yield str(change)[:50], json.dumps({"spectra": [{**SPECTRUM, **change}]}).encode()
    yield "201 spectra", json.dumps({"spectra": [SPECTRUM] * 201}).encode()
    yield "deep nesting", b'{"spectra":' + b"[" * 500000
    yield "no body", b""
    yield "noise", random.Random(1).randbytes(5000)
    yield "40 MiB", b" " * (40 << 20)


def bad_deposits():
    entry = b"BEGIN IONS\nPEPMASS=235.634\nCHARGE=2+\nSEQ=PEPK\n200.1 5\nEND IONS\n"
    yield "no body", b""
    yield "noise", random.Random(2).randbytes(5000)
    yield "cut off", entry + entry[:-12]
    yield "cut-off gzip", gzip.compress(entry * 500)[:-20]
    yield "a NaN", entry + entry.replace(b" 5", b" NaN")
    yield "a negative charge", entry.replace(b"2+", b"2-")
    yield "a peptide 4.1 Da from its precursor", entry + entry.replace(b"235.634", b"237.684")
    yield "an endless line", entry + b"x" * (9 << 20)
    yield "a bomb of zeros", gzip.compress(bytes(16 << 20)) * 128
    yield "a bomb of blank lines", gzip.compress(entry) + gzip.compress(b"\n" * (16 << 20)) * 128


def probes(mesh, rng):
    gateway, lab = rng.choice(list(mesh.gateways.values())), rng.choice(list(mesh.labs.values()))
    other = next(each for each in mesh.labs.values() if each is not lab)
    researcher, good = mesh.file["researchers"][0]["token"], json.dumps({"spectra": [SPECTRUM]}).encode()
    upload = "/v1/deposits?name=hostile"
    for what, body in bad_searches():
        yield f"search: {what}", gateway, wire.message("POST", "/v1/search", researcher, body), BAD_INPUT
    for what, body in bad_deposits():
        yield f"deposit: {what}", lab["deposit_url"], wire.message("POST", upload, lab["token"], body), BAD_INPUT
    for what, token in [("no", None), ("an empty", ""), ("a wrong", "0" * 40), ("another lab's", other["token"])]:
        yield f"search: {what} token", gateway, wire.message("POST", "/v1/search", token, good), BAD_TOKEN
        yield f"deposit: {what} token", lab["deposit_url"], wire.message("POST", upload, token, b"x"), BAD_TOKEN
    yield "listing: a researcher", lab["deposit_url"], wire.message("GET", "/v1/deposits", researcher), BAD_TOKEN
    yield "search: a terabyte announced", gateway, wire.message(
        "POST", "/v1/search", researcher, b"{", {"Content-Length": 1 << 40}), BAD_INPUT


def dawdle(mesh, seconds):
    """Slow clients, half-sent uploads, and noise at every port that a node's configuration names."""
    token, noise, links = mesh.file["researchers"][-1]["token"], random.Random(3), []
    openings = []
    for url in mesh.gateways.values():
        half = wire.message("POST", "/v1/search", token, b'{"spectra":', {"Content-Length": 30 << 20})
        openings += [(url, b"POST /v1/search HTTP/1.1\r\nX-Slow: ")] * 20 + [(url, half)] * 20
    for lab in mesh.labs.values():
        half = wire.message("POST", "/v1/deposits?name=hostile", "0" * 40, b"BEGIN IONS\n", {"Content-Length": 9999})
        openings += [(lab["deposit_url"], half), (lab["deposit_url"], b"POST /v1/dep")] * 5
    for node in mesh.nodes.values():
        for address in re.findall(r'listen = "(.*)"', Path(node["argv"][-1]).read_text()):
            openings += [(f"//{address}", opening) for opening in (b"", b"\xff" * 64, noise.randbytes(4000))]
    for url, opening in openings:
        try:
            links.append(wire.connect(url, 2))
            links[-1].sendall(opening)
        except OSError:
            pass  # Turning us away is allowed.
    time.sleep(seconds)
    for link in links:
        link.close()


def harass(mesh, record, seed):
    start = record.now()
    for what, url, request, allowed in probes(mesh, random.Random(seed)):
        record.note("probe", what=what, allowed=allowed, **wire.exchange(url, request, 30, record.now))
    middle = record.now()
    dawdle(mesh, 12)
    record.note("harassment", probes=[start, middle], dawdling=[middle, record.now()])


def hammer(gateway, url, request, origin, until):
    outcomes = []
    while origin + time.monotonic() < until:
        outcome = wire.exchange(url, request, 20, lambda: origin + time.monotonic())
        if outcome["status"] == 200:
            del outcome["body"]["results"]
        outcomes.append({"gateway": gateway, "name": "surge", "deadline": 1, **outcome})
        time.sleep(0.1)
    return outcomes


def surge(mesh, record):
    """Every researcher sends the costliest batches allowed, back to back. Only their timing is checked."""
    queries = [each for number in range(200) for each in spectra.batch(f"surge {number}", [])["spectra"]]
    body = json.dumps({"spectra": queries[:200], "k": 100, "precursor_da": 500, "fragment_da": 1}).encode()
    gateways = list(mesh.gateways.items())
    requests = [wire.message("POST", "/v1/search", each["token"], body) for each in mesh.file["researchers"]] * 2
    # The answers run to megabytes. As threads, one that parses would keep the others from reading.
    with multiprocessing.get_context("spawn").Pool(len(requests)) as pool:
        start = record.now()
        jobs = [(*gateways[number % len(gateways)], request, record.origin, start + 7)
                for number, request in enumerate(requests)]
        for outcomes in pool.starmap(hammer, jobs, 1):
            for outcome in outcomes:
                record.note("surge", **outcome)
    record.note("fault", kind="surge", start=start, end=record.now(), firm=[start, start], outage=False,
                down=list(mesh.nodes), no_disk=[])
