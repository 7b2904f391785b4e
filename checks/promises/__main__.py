"""Records all that clients send and get while nodes fail under load, and holds the record to promises.md.

    SPECTRAMESH=target/release/spectramesh python3 -m checks.promises --seed 1 --seconds 300

Exits with 0 if no promise was broken, 1 if one was, and 2 if the check itself failed. README.md has more.
"""
import argparse
import json
import multiprocessing
import os
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

sys.dont_write_bytecode = True
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from . import capacity, contexts, cores, curators, data, inspector, known_bugs, load, planted, repairs, steady_size, verdict, whole_runs
from .capacity import SHARES
from .episodes import DRAWN
from .history import LIGHT, History
from .limits import LIMITED
from .mesh import Mesh
from .regions import REGIONAL
from .scenes import STAGED
from .strain import STRAINED, Strain, first_size
from .volumes import SEALED
from .wire import Record, events

# Together they play every episode.
PARTS = {
    1: ["storm", "restore", "gateways_only", "slow_then_paused", "blackout", "revocations", "second_process", "frozen_gateway", "hostile_clients", "given_up",
        "expiry"],
    2: ["outage", "lost_reply", "one_of_each", "surge", "faulty_minority", "abandoned_disk", "power_cuts", "hostile_lab", "failing_unlinks", "labs_restart",
        "full_memory"],
    3: ["labs_only", "bad_disks", "split", "retired_again", "mass_pause", "hurried_gateway", "firewall", "clocks", "short_of_a_replica", "leaving"],
    4: REGIONAL,
    5: SEALED,
    6: STRAINED,
}
DRILLED_PARTS = (1, 3, 4)  # The other keeps the default settings.
# The episodes that are likeliest to make a result wrong, stale, lost or revived, at a load that needs no idle machine.
SHORT, SHORT_RATE = ["storm", "restore", "split", "outage", "power_cuts", "retired_again", "frozen_gateway"], 150
EPISODES = sorted({*DRAWN, *STAGED, *LIMITED, *REGIONAL, *SEALED, *STRAINED})
assert sorted(sum(PARTS.values(), [])) == EPISODES
BINARY = os.path.abspath(os.environ.get("SPECTRAMESH", "target/release/spectramesh"))


def episodes(options):
    """All that were asked for by name or by part, and then more until the time is up. A lab leaves only once, and last."""
    rng, until = random.Random(f"episodes {options.seed}"), time.time() + options.seconds
    named = options.only or PARTS.get(options.part, [])
    pack = [name for name in named or DRAWN + STAGED + LIMITED if name != "leaving"]
    deck, owed = [], len(pack) if named else 0
    while owed > 0 or pack and time.time() < until:
        deck, owed = deck or rng.sample(pack, len(pack)), owed - 1
        episode, share = deck.pop(), rng.choice(options.share or SHARES)
        yield episode, SHARES[0] if episode in STRAINED else share  # Those set their own load.
    if "leaving" in named:
        yield "leaving", rng.choice(options.share or SHARES)


def watch_health(mesh, record, shared, name):
    said = None
    while not shared.done.value:
        outcome = mesh.health(name)
        if said != (said := (outcome["status"], outcome["status"] != 200 and str(outcome["body"])[:130])):
            record.note("health", node=name, status=outcome["status"], text=outcome["body"])
        time.sleep(0.2 if mesh.nodes[name]["role"] == "directory" else 1)


def fill(faults, lab, size, options):
    """Gives the lab its first spectra. Returns the names and receipts of its ballast."""
    def save(name):
        send = lambda: faults.operator.send(lab, faults.labs[lab][0], name, "new", timeout=300)
        if not (receipt := faults.wait(10, lambda: (outcome := send())["status"] in (200, 201) and outcome["body"])):
            raise RuntimeError(f"{lab} did not take {name}")
        return name, receipt

    pieces = steady_size.ballast(options.seed, lab, options.spectra_per_lab) * faults.mesh.layout["has_steady_size"]
    faults.intruders.digests[lab] = save(f"{options.seed}.{lab}.bulk{size - sum(map(data.spectra, pieces))}")[1]["digest"]
    return list(map(save, pieces))


def close(mesh, faults, record, shared, options):
    """Everything crashes once more. What is found afterwards was on a disk."""
    faults.blackout()
    faults.await_health()
    time.sleep(12)
    for lab, nodes in faults.labs.items():
        if nodes[0] not in faults.departed:
            faults.look_at_last(lab)
    client = load.Client(mesh.layout, shared, options.dir / "record", options.seed, "sweep")
    names = [f"{options.seed}.{client.labs[slot // 2]}.{slot % 2}.{number}" for slot, sent in enumerate(shared.sent) for number in range(sent + 1)]
    names += sorted({each["name"] for path in (options.dir / "record").glob("log-curators-*") for each in events(path) if "~" in each.get("name", "")})
    for first in range(0, len(names), 200):
        client.launch({"kind": "search", "stream": "sweep", "options": "default", "which": names[first:first + 200], "deadline_ms": 10000, "scope": {}}, time.time())
        client.run({})
        if mesh.layout["has_contexts"]:
            scope = {"where": contexts.FILTERS[first // 200 % 2]}
            client.launch({"kind": "search", "stream": "sweep", "options": "default", "which": names[first:first + 200], "deadline_ms": 10000, "scope": scope}, time.time())
            client.run({})
    client.lists.pool.shutdown()
    for name in mesh.nodes:
        faults.revive(name)


def run(options):
    own_cores, folder = sorted(os.sched_getaffinity(0)), options.dir / "record"
    split = options.mesh_cores or max(1, len(own_cores) // 2)
    folder.mkdir(parents=True)
    flags = ["--wan", options.wan, "--fan-out", str(options.fan_out), "--directory-replicas", str(options.replicas), *repairs.DRILL_FLAGS * options.drills, *options.flags]
    mesh, workers = Mesh(options.upgrade_from or BINARY, options.dir, options.labs, own_cores[:split], flags), []
    raw = multiprocessing.RawValue
    shared = SimpleNamespace(seed=options.seed, stop=raw("b"), done=raw("b"), rate=raw("d"), hurried=raw("d", 6), large=raw("d", 0.3), target=raw("i", -1), leaver=raw("i", -1),
                             offered=multiprocessing.Value("q"), good=multiprocessing.Value("q"), sent=multiprocessing.RawArray("i", 2 * options.labs),
                             readings=multiprocessing.RawArray("i", 4 * options.labs))
    try:
        os.sched_setaffinity(0, own_cores[split:] or own_cores)
        mesh.arrange(options.tls)
        mesh.layout["has_contexts"], mesh.layout["has_runs"] = options.records or not options.upgrade, options.records or not options.short
        mesh.layout["has_sightings"] = not options.upgrade
        mesh.layout["has_unidentified"] = data.has_unidentified = not (options.upgrade or options.mixed or "--guarded" in flags)
        mesh.layout["has_steady_size"], mesh.layout["has_last_release"] = not options.short, bool(options.upgrade_from)
        mesh.layout["is_upgraded"] = bool(options.upgrade)
        mesh.layout["has_made_up_level"] = bool(options.upgrade) and not options.upgrade_from
        mesh.layout["has_drills"] = options.drills
        mesh.layout["has_replicates"] = data.has_replicates = options.replicates
        data.pool_texts(), data.queries()
        record = Record(folder, "log-faults")
        record.note_thread_errors()
        record.note("mesh", layout=mesh.layout, seed=options.seed, wan=options.wan)
        faults = Strain(mesh, record, shared, options.seed, 0)
        faults.next_binary = options.upgrade or options.mixed
        if options.mixed:
            faults.mix()
        if not faults.wait(60, lambda: all(mesh.health(name)["status"] == 200 for name in mesh.nodes)):
            raise RuntimeError("the mesh did not become healthy")
        if not all(mesh.has_odds(name) for name in mesh.nodes):
            raise RuntimeError("disk.c was not loaded, so no disk would fail")
        size = lambda place: place == 2 and options.large_lab or first_size(place, options.spectra_per_lab, options.only or PARTS.get(options.part, ()))
        with ThreadPoolExecutor(options.labs) as pool:
            ballast = dict(zip(faults.labs, pool.map(lambda place, lab: fill(faults, lab, size(place), options), range(options.labs), faults.labs)))
        time.sleep(6)
        jobs = [(load.main_load, mesh.layout, shared, folder, options.seed, number, 2) for number in range(2)]
        jobs += [(load.side_load, mesh.layout, shared, folder, options.seed), (curators.curate, mesh.layout, shared, folder, options.seed, options.deposits_per_s, ballast)]
        jobs += [(inspector.inspect, mesh.layout, shared, folder, {name: mesh.nodes[name]["data_dir"] for name in mesh.named("lab")})]
        jobs += [(whole_runs.search_files, mesh.layout, shared, folder, options.seed, mesh.binary, mesh.guests[-2]["token"])] * mesh.layout["has_runs"]
        workers = [multiprocessing.Process(target=job[0], args=job[1:], daemon=True) for job in jobs + [(load.watchdog, shared, folder, core) for core in own_cores]]
        record.note("load", share=9, pressed=True)
        for worker in workers:
            worker.start()
        for name in mesh.nodes:
            threading.Thread(target=watch_health, args=(mesh, record, shared, name), daemon=True).start()
        for name in mesh.named("gateway"):
            threading.Thread(target=repairs.watch, args=(mesh, record, shared, name), daemon=True).start()
        threading.Thread(target=cores.watch, args=(mesh, record, shared), daemon=True).start()
        _, revoke = faults.intruders.enter()
        revoke()  # These keys are tried throughout every episode.
        capacity.settle(faults, options.rate or capacity.rising(shared))
        for place, (episode, share) in enumerate(episodes(options)):
            if place and share > LIGHT and not options.rate:
                capacity.measure_again(faults)
            faults.play(episode, share)
        if not options.rate:
            capacity.measure_again(faults)
        faults.load(SHARES[0])
        time.sleep(4)
        shared.stop.value = True
        give_up = time.time() + 45
        for worker in workers:
            worker.join(max(0, give_up - time.time()))
        shared.done.value = True
        for worker in workers:
            worker.join(70)
            if worker.exitcode != 0:
                record.note("own_error", what=f"a client ended with {worker.exitcode}" if worker.exitcode else "a client did not end")
        close(mesh, faults, record, shared, options)
        record.note("starts", starts=[(at, name, bool(options.upgrade_from) and binary != options.upgrade) for at, name, binary in mesh.starts])
    finally:
        shared.stop.value = shared.done.value = True
        for worker in workers:
            if worker.is_alive():
                worker.kill()
        mesh.stop()
        os.sched_setaffinity(0, own_cores)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, help="of faults and the calms between them; by default 300, or just enough for --part or --only")
    parser.add_argument("--part", type=int, choices=PARTS, help="play this part of the episodes; the fourth has eight regions")
    parser.add_argument("--short", action="store_true", help="play a few episodes at a fixed load; verdicts that rest on timing are printed, and fail nothing")
    parser.add_argument("--upgrade", type=os.path.abspath, metavar="BINARY", help="as --short, but upgrade the mesh to the binary that `python3 -m checks.next_level` builds")
    parser.add_argument("--upgrade-from", type=os.path.abspath, metavar="BINARY", help="as --upgrade, but from that release to this build")
    parser.add_argument("--mixed", type=os.path.abspath, metavar="BINARY", help="half of each role's nodes run that binary throughout, and the level stays")
    parser.add_argument("--mishaps", action="store_true", help="with --upgrade: machines are down, cut off or restored around the rise of the level")
    parser.add_argument("--records", action="store_true", help="with --upgrade: contexts and whole runs, and sealed deposits are corrected, replaced and withdrawn")
    parser.add_argument("--drills", action=argparse.BooleanOptionalAction, help="every fourth search starts from too high a guess; by default in --short, and in parts 1, 3 and 4")
    parser.add_argument("--replicates", action="store_true", help="a few peptides have most of the spectra, so labs have fragment indexes with families")
    parser.add_argument("--replicas", type=int, choices=[3, 5], default=3, help="of the directory")
    parser.add_argument("--tls", action="store_true", help="one of the gateways speaks HTTPS")
    parser.add_argument("--dir", type=Path, help="keep the mesh and the record here; by default they are kept only after a violation")
    parser.add_argument("--keep-failure-in", type=Path, help="after a violation, move the record and the nodes' logs here")
    parser.add_argument("--judge", action="store_true", help="only judge the record in --dir")
    parser.add_argument("--strict", action="store_true", help="the violations that an open bug is known to cause fail the run too")
    parser.add_argument("--wan", help="by default lan, or global for the episodes of regions")
    parser.add_argument("--labs", type=int, default=12, help="with one, two and three nodes in turn")
    parser.add_argument("--fan-out", type=int, default=6)
    parser.add_argument("--spectra-per-lab", type=int, default=20000, help="at the start")
    parser.add_argument("--large-lab", type=int, help="the spectra of one lab of three nodes; from 800000 it has a fragment index")
    parser.add_argument("--deposits-per-s", type=float, default=5, help="at each lab, withdrawals and repeats included")
    parser.add_argument("--mesh-cores", type=int, help="the nodes get this many of the cores, by default half, and the clients the others")
    parser.add_argument("--rate", type=float, help="the mesh's limit in batches a second; by default it is measured")
    parser.add_argument("--share", type=float, action="append", help=f"of the limit, drawn for each episode; by default {SHARES}")
    parser.add_argument("--only", action="append", choices=[*EPISODES, "no_fault"], help="play only these episodes, each at least once")
    parser.add_argument("flags", nargs="*", help="after --, more flags for `spectramesh up`")
    options = parser.parse_args()
    if options.upgrade and options.upgrade_from:
        parser.error("give --upgrade or --upgrade-from")
    options.upgrade = BINARY if options.upgrade_from else options.upgrade
    needs_regions = set(options.only or PARTS.get(options.part, ())) & set(REGIONAL)
    options.wan = options.wan or ("global" if needs_regions else "lan")
    if options.wan == "lan" and needs_regions:
        parser.error("a region can be lost only if there are several: take --wan global")
    if options.mixed and options.upgrade:
        parser.error("--upgrade mixes the versions by itself")
    if options.mishaps and not options.upgrade:
        parser.error("--mishaps needs --upgrade")
    if options.records and (options.mishaps or not options.upgrade):
        parser.error("--records needs --upgrade or --upgrade-from, without --mishaps")
    if options.drills is None:
        options.drills = options.short or options.part in DRILLED_PARTS
    if options.upgrade:
        episode = "upgrade_mishaps" if options.mishaps else "upgrade_records" if options.records else "upgrade"
        options.short, options.only, options.share = True, [episode], options.share or [0.7]
    if options.short:
        options.only, options.rate = options.only or SHORT, options.rate or SHORT_RATE
    options.seconds = options.seconds or (0 if options.part or options.only else 300)
    is_scratch, options.dir = not options.dir, (options.dir or Path(tempfile.mkdtemp(prefix="check-"))).resolve()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    if not options.judge:
        run(options)
    history = History(options.dir / "record")
    summary = verdict.judge(history, options.dir / "violations.txt", {} if options.strict else known_bugs.expected())
    summary["planted"], summary["caught"] = planted.plant(history)
    print(json.dumps(summary))
    is_broken = summary["violations"] or summary["violations that rest on timing"] and not options.short
    status = 2 if summary["own_failures"] or summary["caught"] < summary["planted"] else int(bool(is_broken))
    if status and options.keep_failure_in:
        options.keep_failure_in.mkdir(parents=True, exist_ok=True)
        for name in ("violations.txt", "record", "logs"):
            shutil.move(options.dir / name, options.keep_failure_in)
        print("the record is in", options.keep_failure_in, file=sys.stderr)
        if is_scratch:
            shutil.rmtree(options.dir)
        return status
    shutil.rmtree(options.dir) if is_scratch and not status else print("the record is in", options.dir, file=sys.stderr)
    return status


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
