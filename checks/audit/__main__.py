"""python3 -m checks.audit: see checks/audit/README.md."""

import argparse
import fcntl
import json
import sys
import time
from collections import Counter
from pathlib import Path

from . import hostile, record, spectra
from .faults import CALM_SECONDS, Faults
from .slow_labs import SlowLabs
from .load import Load
from .mesh import Mesh
from .verdict import judge

SCENES = ["lost_reply", "mass_pause", "starvation", "long_texts", "revocation",
          "silent_peer", "lost_disks", "rolling_restart", "last_majority", "failover",
          "narrowing", "lookups", "access", "budget", "suspension", "withdrawal", "restored_directory", "slow_lab", "decay",
          "unasked_pause", "blind_gateways"]
# A new deposit is owed to searches after 10 s.
SETTLE_SECONDS = 11
# Judging labs of more spectra takes so much memory that runs side by side take turns.
LARGE_BULK = 500000


def start(options, flags):
    mesh = Mesh(options.binary.resolve(), options.dir.resolve(),
                ["--labs", str(options.labs), "--researchers", "16", "--hot-labs", "4",
                 "--hot-lab-replicas", str(options.lab_replicas), *flags])
    notes = record.Record(options.record)
    return mesh, notes, Load(mesh, notes, options.seed, [f"lab-{number:04}" for number in range(options.labs)])


def run(options):
    options.dir.mkdir(parents=True)
    options.record = options.dir / "record.jsonl"
    mesh, notes, load = start(options, ["--wan", options.wan, "--network-faults", *options.flags])
    try:
        if options.tls:
            mesh.speak_tls()
        first_slot = load.slot()
        for lab in ("lab-0001", "lab-0007"):
            slot = ("rivals." if options.rivals else "") + f"bulk{options.bulk}"
            load.deposit(lab, spectra.deposit_name(options.seed, lab, slot), timeout=120)
        faults = Faults(mesh, load, notes, options.seed)
        load.start()
        time.sleep(3)
        hostile.harass(mesh, notes, options.seed)
        if options.surge:
            hostile.surge(mesh, notes)
            time.sleep(2 * CALM_SECONDS)
        scenes = SlowLabs(faults, options.seed)
        for name in options.scene:
            getattr(scenes, name)()
        for number in range(options.rounds):
            faults.round(number)
        # Last, everything crashes at once: what is found afterwards was on a disk.
        began = notes.now()
        with faults.crashed(list(mesh.nodes), "blackout", None):
            firm = [notes.now()] * 2
        notes.note("fault", kind="blackout", start=began, end=notes.now(), firm=firm, outage=True,
                   down=list(mesh.nodes), no_disk=[])
        time.sleep(CALM_SECONDS)
        load.stop()
        time.sleep(SETTLE_SECONDS)
        faults.revive_the_dead()
        load.take_stock(first_slot)
        if options.membership:
            scenes.membership()
    finally:
        mesh.stop()
    with open(options.dir.parent / "judging.lock", "w") as lock:
        if options.bulk > LARGE_BULK:
            fcntl.flock(lock, fcntl.LOCK_EX)
        return report([options.record])


def machine(options):
    """One machine's nodes and their clients. Faults come from outside; after a power loss, run it again."""
    mesh, notes, load = start(options, options.flags)
    try:
        load.start()
        time.sleep(max(0, options.until - notes.now()))
        load.stop()
        time.sleep(max(0, options.until + 2 * SETTLE_SECONDS - notes.now()))
        for name in mesh.nodes:
            if not mesh.is_alive(name):
                notes.note("death", node=name)
        load.take_stock(int(record.read([options.record])["mesh"][0]["at"] / spectra.SLOT_SECONDS))
        time.sleep(max(0, options.until + 5 * SETTLE_SECONDS - notes.now()))
    finally:
        mesh.stop()


def report(paths):
    verdict, shown = judge(record.read(paths)), Counter()
    for violation in verdict["violations"]:
        shown[violation["promise"]] += 1
        if shown[violation["promise"]] <= 10:
            print(json.dumps(violation))
    print(json.dumps({**verdict, "violations": shown}))
    return bool(shown)


def main():
    parser = argparse.ArgumentParser(prog="python3 -m checks.audit")
    commands = parser.add_subparsers(required=True)
    local, remote = commands.add_parser("run"), commands.add_parser("machine")
    for command, work in ((local, run), (remote, machine)):
        command.set_defaults(work=work)
        command.add_argument("--binary", type=Path, default=Path("target/release/spectramesh"))
        command.add_argument("--dir", type=Path, required=True)
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--labs", type=int, default=12)
        command.add_argument("--lab-replicas", type=int, default=2, help="nodes in four of the labs")
        command.add_argument("flags", nargs="*", help="after --, more flags for `spectramesh up`")
    local.add_argument("--wan", default="lan")
    local.add_argument("--tls", action="store_true", help="the gateways speak TLS")
    local.add_argument("--rounds", type=int, default=15)
    local.add_argument("--bulk", type=int, default=3000, help="spectra that two labs start with")
    local.add_argument("--rivals", action="store_true", help="add close matches to those two deposits")
    local.add_argument("--scene", action="append", choices=SCENES, default=[], help="played before the rounds")
    local.add_argument("--surge", action="store_true", help="overload the mesh before the faults")
    local.add_argument("--membership", action="store_true", help="at the end, a lab joins and is revoked")
    remote.add_argument("--record", type=Path, required=True, help="on a disk that keeps unsynced writes")
    remote.add_argument("--until", type=float, required=True, help="the Unix time at which load ends")
    check = commands.add_parser("check")
    check.add_argument("records", nargs="+")
    check.set_defaults(work=lambda options: report(options.records))
    options = parser.parse_args()
    sys.exit(options.work(options))


main()
