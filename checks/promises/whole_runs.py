"""A researcher who searches whole files with `spectramesh search`, which asks again, fails over and merges answers. And the rules for what it writes."""
import json
import random
import subprocess
import time
import zlib

from . import data
from .contexts import FILTERS
from .history import RECOVERY
from .load import Client
from .wire import Record

FLAGS = {"default": [], "floor": ["--min-score", "0.7"], "spectra": ["-k", "20", "--distinct", "spectrum"]}
PATIENCE = 100  # It retries for 30 s, and waits 15 s for a busy lab.
NOT_MET = 3


def mgf(which):
    key, charge, mzs, heights = data.query(which)
    peaks = "".join(f"{mz / 10000} {height}\n" for mz, height in zip(mzs, heights))
    return f"BEGIN IONS\nTITLE={which}\nPEPMASS={key / 100000}\n" + f"CHARGE={charge}+\n" * bool(charge) + f"{peaks}END IONS\n"


def batches(written):
    """Each as a gateway's answer."""
    for place, batch in enumerate(written["batches"]):
        results = [result for result in written["results"] if result["batch"] == place]
        used = {(hit["lab"], str(hit["deposit"])) for result in results for hit in result["hits"]}
        shown = {lab: {number: its[number] for number in its if (lab, number) in used} for lab, its in written["deposits"].items()}
        yield {**batch, "results": results, "deposits": shown}


def search_files(layout, shared, folder, seed, binary, token):
    client, log = Client(layout, shared, folder, seed, "runs"), Record(folder, "log-runs")
    rng, source, target = random.Random(f"{seed} files"), folder.with_name("run.mgf"), folder.with_name("run.json")
    gateways = [name for name, url in layout["gateways"].items() if url.startswith("http:")]  # Our HTTPS has no certificate for its address.
    while not shared.stop.value:
        options, is_strict, chosen = rng.choice(list(FLAGS)), rng.random() < 0.5, rng.sample(gateways, min(2, len(gateways)))
        which = client.aims(10) + rng.choices(range(data.OPTIONS[options][1]), k=rng.choice([20, 20, 150, 700]))
        scope = {"where": rng.choice(FILTERS)} if rng.random() < 0.4 else {"context": True}
        flags = FLAGS[options] + [f"--where={field}={value}" for field, values in scope.get("where", {}).items() for value in values]
        flags += ["--require-complete", "--time-limit", "6"] * is_strict + ["--url", ",".join(layout["gateways"][name] for name in chosen)]
        source.write_text("".join(map(mgf, which)))
        target.unlink(missing_ok=True)
        began, command = time.time(), [binary, "search", source, "-o", target, f"--token={token}", *flags]
        try:
            ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
        except subprocess.TimeoutExpired:
            ended = subprocess.CompletedProcess(command, None, "", f"no end in {PATIENCE} s")
        got, written = time.time(), json.loads(target.read_text()) if target.exists() else None
        for body in batches(written) if written else ():
            ids = [int(result["id"]) if result["id"].isdigit() else result["id"] for result in body["results"]]
            text = json.dumps(body).encode()
            client.lists.notice(text, chosen[0])
            client.record.note("search", kind="search", stream="run", gateway="the command", researcher=None, options=options, which=ids, scope=scope,
                               began=began, got=got, status=200, length=len(text), body=zlib.compress(text, 1))
        summary = written and {**written, "results": [result["id"] for result in written["results"]], "deposits": None}
        log.note("run", began=began, got=got, which=which, gateways=chosen, is_strict=is_strict, code=ended.returncode, said=ended.stderr[-400:],
                 written=summary)
        time.sleep(2)


def outcomes(h):
    """The hits and the coverage of each batch are held to the rules for answers."""
    for run in h.of("run"):
        written, code, got = run["written"], run["code"], run["got"]
        if code not in ((0, NOT_MET) if written else (1, None)):
            yield "CLI-4", "a run's exit status does not fit its file", got, f"{code}, with a file: {bool(written)}; {run['said']}"
        if not written:
            hit = {node for fault in h.faults(run["began"] - RECOVERY, got) for node in fault["nodes"]}
            if code is None or not hit.issuperset(run["gateways"]):
                yield "CLI-10", "a run failed although a gateway was healthy", got, f"after {got - run['began']:.1f} s: {run['said']}"
            continue
        if written["results"] != list(map(str, run["which"])):
            yield "CLI-4", "a run lost, doubled or moved spectra", got, f"{len(written['results'])} results for {len(run['which'])}"
        whole, parts = written["coverage"], [batch["coverage"] for batch in written["batches"]]
        missing = {lab for part in parts for lab in part["missing"]}
        stayed = [lab for lab in h.labs if got < h.leaving.get(lab, float("inf"))]
        least = {lab: None if lab in missing else min(part["covered"].get(lab, 0) for part in parts) for lab in stayed}
        is_complete = all(batch["status"] == "complete" for batch in written["batches"])
        if set(whole["missing"]) != missing or {lab: whole["covered"].get(lab) for lab in stayed} != least or (
                written["status"] == "complete" and not is_complete):
            yield "CLI-4", "a run's coverage is not that of its batches", got, f"{written['status']} with {whole['covered']}, not {least}"
        if (code == NOT_MET) != (run["is_strict"] and written["status"] != "complete" or not any(part["covered"] for part in parts)):
            yield "CLI-5", "a run's exit status does not fit its coverage", got, f"{code} for {written['status']} with {whole['missing']}"


def gaps(h):
    if h.layout.get("has_runs") and not any(run["written"] for run in h.of("run")):
        yield "no whole run wrote a file"
