"""Holds a record to the promises. Every rule yields (promise, kind of breach, time, what happened)."""
import json
import multiprocessing
import os
import zlib
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

from . import capacity, contexts, cores, limits, omitted, removal_rules, repairs, replacement_rules, steady_size, strain_rules, upgrade_rules, whole_runs
from .answer_rules import STOOD_STILL, check_search
from .history import RECOVERY, merged
from .lab_rules import nodes, numbers, receipts, replies, the_end
from .wire import events

TIMED = {"TIM-2", "TIM-5", "FRE-3", "LIV-1", "LIV-2", "LIV-3", "LIV-4", "LIV-5", "LIV-7", "LIV-8", "LIV-12", "LIV-13", "CLI-10"}


def rests_on_timing(promise, kind):
    """A slow machine alone can cause these: a batch was refused or got no reply, or a healthy lab was missing. None misleads anybody.
    A late answer is not among them, since a slow gateway must refuse."""
    return promise in TIMED or kind == STOOD_STILL or promise in ("SAV-2", "MEM-1") and kind.startswith("a running lab with")


def searches(path):
    for ask in events(path):
        if ask["status"]:
            text = zlib.decompress(ask["body"])
            ask["body"] = json.loads(text) if text.startswith(b"{") else text
            if ask["status"] == 200:
                omitted.put_back(path.parent, ask["body"]["coverage"])
        yield ask


def check_file(path):
    found, tally = [], Counter()
    for ask in searches(path):
        found += [(*breach[:3], f"{ask['gateway']} {ask['stream']} {ask.get('options', 'look-up')}: {breach[3]}") for breach in check_search(HISTORY, ask, tally)]
        tally["requests"] += 1
        tally["answers" if ask["status"] == 200 else "refusals" if ask["status"] else "cut short for a slow reader" if ask.get("reader") and ask["received"] else "no reply"] += 1
        if ask["stream"] == "main" and (calm := HISTORY.calm_at(ask["began"])):
            about = ask["body"]["coverage"] if ask["status"] == 200 else None  # A reinstatement may take 10 s, and COV-5 holds it to that.
            tally[calm, bool(about) and not about.get("stale_members") and set(about["missing"].values()) <= {"suspended"}] += 1
        if ask["status"] == 200:
            tally["look-ups checked" if ask["kind"] == "lookup" else "spectra checked"] += len(ask.get("which", "1"))
            tally["sequences checked"] += len(ask.get("sequences", ()))
            for row in (row for result in ask["body"].get("results", ()) for row in result.get("sightings", ())):
                tally["sightings checked"] += 1
                tally["sightings with a date"] += row["first_deposited"] is not None
                tally["sightings of unidentified spectra"] += row["peptide"] is None
            tally["complete answers"] += ask["body"]["status"] == "complete"
            tally["answers with omitted lists"] += "retired_omitted" in ask["body"]["coverage"]
            tally["answers whose omitted list was lost"] += bool(omitted.unknown(ask["body"]["coverage"]))
            tally["filtered answers"] += "where" in ask["scope"]
            tally["contexts shown"] += sum(map(len, ask["body"].get("deposits", {}).values()))
            tally["answers at rest"] += ask["stream"] == "sweep"
    return found, tally


CHECKS = [numbers, receipts, replies, the_end, nodes, removal_rules.revocations, removal_rules.confirmations, removal_rules.erasing, removal_rules.staged, contexts.lasting,
          limits.kept, capacity.kept, strain_rules.kept, whole_runs.outcomes, *replacement_rules.CHECKS]


def gaps(h, tally):
    """What did not happen, or was not seen. A run with any of these proves nothing."""
    yield from (each["what"] for each in h.of("own_error"))
    yield from removal_rules.gaps(h)
    yield from repairs.gaps(h)
    yield from omitted.gaps(tally)
    yield from replacement_rules.gaps(h)
    yield from limits.gaps(h)
    yield from strain_rules.gaps(h)
    yield from whole_runs.gaps(h)
    yield from upgrade_rules.gaps(h, tally)
    yield from (f"the record has no {kind}" for kind in ("episode", "withdrawal", "policy", "revocation") if not h.of(kind))
    yield from (f"the record has no {what}" for what in ("spectra checked", "look-ups checked", "complete answers", "answers at rest") if not tally[what])
    yield from ["the record has no sightings with a date"] * (h.layout.get("has_sightings", False) and not tally["sightings with a date"])
    yield from ["the record has no sightings of unidentified spectra"] * (h.layout.get("has_unidentified", False) and not tally["sightings of unidentified spectra"])
    if h.contexts:
        yield from (f"the record has no {what}" for what in ("filtered answers", "contexts shown", "sequences checked") if not tally[what])
        yield from ["no correction was confirmed"] * all(each["status"] != 200 for each in h.of("correction"))
        yield from ["the inspector saw no contexts"] * all(not look["contexts"] for look in h.of("inspection"))
    if any(fault.get("strands") for fault in h.of("fault")) and not tally["labs missing while the tree heals"]:
        yield "a lost region stranded no lab"
    yield from (f"{node} was not looked at in the end" for node in set().union(*h.labs.values()) - {each["node"] for each in h.of("final")})
    yield from (f"`admin {each['order']}` failed" for each in h.of("suspension") if not each["done"])
    for each in h.of("episode"):
        during = lambda events, time: [event for event in events if each["start"] <= event[time] <= each["at"]]
        if not during(h.of("fault"), "start"):
            yield f"`{each['name']}` had no fault"
        if not tally[each["end"], True] + tally[each["end"], False]:
            yield f"no batch was sent in the calm after `{each['name']}`"
        if not during(h.of("deposit"), "began"):
            yield f"no deposit was sent during `{each['name']}`"
        if each["name"] in ("restore", "retired_again") and not any(event["done"] for event in during(h.of("retirement"), "began")):
            yield f"`{each['name']}` retired nothing"


def workers():
    return ProcessPoolExecutor(min(12, len(os.sched_getaffinity(0))), multiprocessing.get_context("fork"))


def judge(history, report, expected):
    """`expected` maps a promise and a kind of breach to the known bug that causes it."""
    global HISTORY  # Forked workers share it.
    strain_rules.count(history)
    HISTORY, found, tally = history, [breach for check in CHECKS for breach in check(history)], Counter()
    with workers() as pool:
        for breaches, counts in pool.map(check_file, sorted(history.folder.glob("search-*"))):
            found += breaches
            tally += counts
    found += upgrade_rules.good_share(history, tally)
    sizes = steady_size.sizes(history)
    failures = [*gaps(history, tally), *steady_size.gaps(history, sizes)]
    for each in history.of("episode"):
        good, bad = tally.pop((each["end"], True), 0), tally.pop((each["end"], False), 0)
        if bad > good and each["share"] <= capacity.BEARABLE:
            found.append(("LIV-1", "most batches were refused or partial after a recovery", each["end"] + RECOVERY,
                          f"{good} of {good + bad} were complete from 5 s after `{each['name']}`, at {each['share']:.0%} of the limit"))
    groups = defaultdict(list)
    for promise, kind, at, what in sorted(found, key=lambda breach: breach[2]):
        groups[promise, kind].append((at, what))
    with open(report, "w") as file:
        for (promise, kind), breaches in sorted(groups.items(), key=lambda group: (not rests_on_timing(*group[0]), group[0])):
            spells = merged((at, at + 2, (at, what)) for at, what in breaches)
            print(heading := f"{promise}: {kind}: {len(breaches)} times, in {len(spells)} spells", file=file)
            remark = f" (expected: {bug})" if (bug := expected.get((promise, kind))) else " (rests on timing)" * rests_on_timing(promise, kind)
            print(heading + remark, f"\n    at {breaches[0][0] - history.zero:.2f} s: {breaches[0][1]}")
            for start, end, members in spells:
                print(f"  {start - history.zero:.2f} to {end - 2 - history.zero:.2f} s, {len(members)} times {history.describe(start)}", file=file)
                for at, what in members[:2] + members[2:][-2:]:
                    print(f"      {at - history.zero:.3f} {what}", file=file)
    for failure in failures:
        print("the check itself failed:", failure)
    known, found = Counter(expected[breach[:2]] for breach in found if breach[:2] in expected), [breach for breach in found if breach[:2] not in expected]
    return {"seed": history.of("mesh")[0]["seed"], "limit_batches_per_s": round(history.of("limit")[0]["batches_per_s"]), "faults": len(history.of("fault")),
            "later limits": [round(each["batches_per_s"]) for each in history.of("limit")[1:]],
            "episodes": dict(Counter(each["name"] for each in history.of("episode"))), "own_failures": len(failures),
            "seconds_of_faults": round(sum(each["end"] - each["start"] for each in history.of("episode"))), **tally, "deposits": len(history.names),
            "removals": sum(map(len, history.removed.values())), "corrections": len(history.of("correction")), "policy changes": len(history.of("policy")),
            "replicas": len(history.replicas), "revocations": len(history.of("revocation")), "trials of keys": len(history.of("trial")), "inspections": len(history.of("inspection")),
            "revoked keys that worked at a node that was cut off": sum(not is_breach for *_, is_breach in removal_rules.late_successes(history)),
            **repairs.counted(history), "whole runs": len(history.of("run")), "nodes of the next version": sum(len(each["nodes"]) for each in history.of("mixed")),
            **replacement_rules.counted(history), "size after each episode": sizes, "expected violations": dict(known),
            "spans": list(map(strain_rules.describe, history.of("span"))),
            "cores at the limit, and after each episode": [cores.use(history, each["at"] - 5, each["at"]) for each in history.of("limit")[:1] + history.of("episode")],
            "latest_wake_ms": round(1000 * max((each["late"] for each in history.of("woke_late")), default=0)),
            "violations that rest on timing": dict(sorted(Counter(breach[0] for breach in found if rests_on_timing(*breach[:2])).items())),
            "violations": dict(sorted(Counter(breach[0] for breach in found if not rests_on_timing(*breach[:2])).items()))}
