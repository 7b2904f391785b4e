"""Shows that the checker can fail: plants breaches in the real record, one at a time, and expects each under its promise."""
import copy
import time
from collections import Counter

from . import contexts, data, strain_rules, verdict
from .history import NEVER


def first_hits(ask, is_filtered=False):
    assert ("where" in ask["scope"]) == is_filtered  # A wrong hit is EXA-1 without a filter, and CON-1 with one.
    return next(result["hits"] for result in ask["body"]["results"] if len(result["hits"]) > 3)


def swap_a_tie(h, ask):
    hits = first_hits(ask)
    at = next(at for at in range(len(hits) - 1) if hits[at]["score"] == hits[at + 1]["score"])
    hits[at], hits[at + 1] = hits[at + 1], hits[at]


def skip_a_repair(h, ask):
    """As if the guess had been the best hit's score."""
    hits = first_hits(ask)
    assert hits[-1]["score"] < hits[0]["score"]
    hits[:] = [hit for hit in hits if hit["score"] == hits[0]["score"]]


def keep_a_missing_labs_hits(h, ask):
    about, lab = ask["body"]["coverage"], first_hits(ask)[0]["lab"]
    del about["covered"][lab]
    about["missing"][lab], ask["body"]["status"] = "deadline", "partial"


def miscount(h, ask):
    assert "where" not in ask["scope"]
    ask["body"]["labs"][0]["spectra"] += 1


def lose(reason):
    def forge(h, ask):
        assert ask["stream"] not in ("watched", "in_context", "sequences", "sightings")  # A lab may truly decline these.
        assert not h.faults(ask["began"] - 6, ask["got"]) and not ask["scope"] and ask["deadline_ms"] >= 1000 and not h.in_outage(ask["began"] - 20, ask["got"])
        ask["body"]["coverage"]["missing"][ask["body"]["coverage"]["covered"].popitem()[0]] = reason
    return forge


def answer_late_on_a_calm_machine(h, ask):
    """It must fail even the short check."""
    h.events = {**h.events, "woke_late": []}
    ask.update(got=ask["sent"] + ask["deadline_ms"] / 1000 + 0.0005, reader=None, bears_the_ends_stamp=False)


def go_stale(h, ask):
    assert not ask["scope"]
    lab = next(iter(ask["body"]["coverage"]["covered"]))
    ask["body"]["coverage"]["covered"][lab] = max(each["body"]["deposit"] for each in h.receipts if each["lab"] == lab and each["got"] < ask["began"] - 10) - 1


def revive(h, ask):
    assert not ask["scope"]
    lab, number = next((lab, number) for lab, numbers in ask["body"]["coverage"]["retired"].items() for number in numbers
                       if h.removed[lab].get(number, NEVER) < ask["began"] - 10 and number <= ask["body"]["coverage"]["covered"].get(lab, 0))
    ask["body"]["coverage"]["retired"][lab].remove(number)


def answer_the_blocked(h, ask):
    lab = next(lab for lab in h.labs if h.permissions(lab, ask["researcher"], ask["began"], ask["got"]) == {"blocked"})
    ask["body"]["coverage"]["covered"][lab] = 1
    first_hits(ask)[0]["lab"] = lab


def cover_the_departed(h, ask):
    h.left = {next(iter(ask["body"]["coverage"]["covered"])): ask["began"] - 11}


def ignore_the_unconfirmed(h, ask):
    about = ask["body"]["coverage"]
    assert not ask["scope"] and not about.get("stale_members")
    assert any(1 not in about.get("retired", {}).get(lab, ()) for lab in about["covered"])
    h.unconfirmed = {lab: {1: (ask["began"] - 11, NEVER)} for lab in h.labs}


def give_up_early_under_load(h, ask):
    assert ask["got"] - ask["began"] < 0.5
    lose("deadline")(h, ask)
    h.is_light = lambda start, end: False


def lag_in_policy(kind="kill", was_reached=False, had_its_peer=False):
    """One of a lab's two nodes took a change, and has a fault. The other is excused only if it cannot have got the change."""
    def forge(h, ask):
        covered, at = ask["body"]["coverage"]["covered"], ask["sent"]
        lab = next(lab for lab in covered if len(h.labs[lab]) == 2)
        covered[lab] = covered.pop(lab)  # The last is lost.
        lose("behind")(h, ask)
        taker, other = sorted(h.labs[lab])
        unreached = [address for address, node in h.layout["peer_at"].items() if node == other and not was_reached]
        change = {"lab": lab, "node": taker, "began": at - 9, "got": at - 8, "status": 202 if unreached else 200, "body": {"unreached_nodes": unreached}}
        fault = {"kind": kind, "nodes": [taker], "start": at - (2.9 if had_its_peer else 3.1), "end": ask["got"] + 1, "firm": None}
        h.events, h.faults = {**h.events, "policy": [change], "fault": [fault]}, lambda start, end: [fault]
    return forge


def omit_a_list(more=0, is_lost=False):
    def forge(h, ask):
        about = ask["body"]["coverage"]
        assert "retired_omitted" not in about
        h.faults = lambda start, end: []
        lab, numbers = next(iter(about["retired"].items()))
        about["retired_omitted"] = {lab: {"count": len(numbers) + more, "version": "planted", "was_listed": False}}
        if is_lost:
            del about["retired"][lab]
    return forge


def drop_at_sigterm_after_a_pause(h, ask):
    at, nodes = ask["sent"] + 0.01, [ask["gateway"]]
    faults = [{"kind": "pause", "nodes": nodes, "start": at - 1, "end": at}, {"kind": "term", "nodes": nodes, "start": at, "end": at + 1, "restarts": True}]
    h.faults = lambda start, end: faults
    ask.update(status=None, error="closed", received=0, reader=None, got=at + 0.01)


IN_ANSWERS = [
    ("EXA-1", lambda h, ask: first_hits(ask)[0].update(score=round(first_hits(ask)[0]["score"] + 1e-6, 6))),
    ("EXA-1", lambda h, ask: first_hits(ask).pop()),
    ("EXA-1", lambda h, ask: first_hits(ask).__setitem__(1, first_hits(ask)[0])),
    ("EXA-1", swap_a_tie), ("EXA-1", skip_a_repair), ("EXA-1", keep_a_missing_labs_hits),
    ("EXA-3", lambda h, ask: ask["body"]["results"].pop()),
    ("EXA-4", lambda h, ask: ask["scope"]["as_of"].update({next(iter(ask["body"]["coverage"]["covered"])): 0})),
    ("EXA-6", miscount),
    ("COV-1", lambda h, ask: ask["body"]["coverage"]["covered"].popitem()),
    ("COV-2", lambda h, ask: (ask["body"]["coverage"]["missing"].copy().popitem(), ask["body"].update(status="complete"))),
    ("COV-3", lambda h, ask: ask["body"]["coverage"]["retired"][next(iter(ask["body"]["coverage"]["covered"]))].append(1)),
    ("COV-4", lose("excluded")), ("COV-5", lose("invalid")), ("LIV-1", lose("behind")), ("ACC-4", lose("declined")),
    ("REM-7", cover_the_departed), ("REM-2", ignore_the_unconfirmed),
    ("LIV-3", lag_in_policy("no_leaves")), ("LIV-3", lag_in_policy(was_reached=True)), ("LIV-3", lag_in_policy(had_its_peer=True)),
    ("COV-3", omit_a_list()), ("COV-6", omit_a_list(more=10_000)), ("COV-6", omit_a_list(more=10_000, is_lost=True)),
    ("LIV-1", give_up_early_under_load), ("OPS-2", drop_at_sigterm_after_a_pause),
    ("TIM-1", lambda h, ask: ask.update(handshake=ask["deadline_ms"] / 1000 + 0.2, reader=None)),
    ("FRE-1", go_stale), ("REM-2", revive), ("ACC-1", answer_the_blocked),
    ("TIM-1", answer_late_on_a_calm_machine),
    ("TIM-2", lambda h, ask: (lose("")(h, ask), ask.update(status=None, error="closed", received=0, reader=None))),
    ("TIM-3", lambda h, ask: ask.update(status=503, type="application/problem+json", body={"detail": "full"}, retry_after=None)),
]


def another_receipt(h, **changes):
    real = next(each for each in h.receipts if each["body"]["deposit"] in h.removed[each["lab"]])
    return {"deposit": h.of("deposit") + [{**real, "status": 200, "body": {**real["body"], **changes.pop("body", {})}, **changes}]}


IN_DEPOSITS = [
    ("SAV-4", lambda h: another_receipt(h, body={"deposit": 1})),
    ("SAV-6", lambda h: another_receipt(h, body={"spectra": 0})),
    ("REM-3", lambda h: another_receipt(h, began=h.receipts[-1]["got"] + 99, got=h.receipts[-1]["got"] + 99)),
    ("SAV-1", lambda h: {"final": [{**each, "files": each["files"][9:]} for each in h.of("final")]}),
    ("REM-4", lambda h: {"final": [{**each, "files": list(h.digests)} for each in h.of("final")]}),
    ("LIV-6", lambda h: {"death": h.of("death") + [{"at": h.zero, "node": "any", "code": -6}]}),
]


def afterwards(h):
    """A time long after the run, when no fault excuses anything."""
    return max(fault["end"] for fault in h.of("fault")) + 200


def use_a_revoked_key(kind, role, restarting=False):
    def forge(h):
        key, at = next(each["key"] for each in h.of("revocation") if each["kind"] == kind), afterwards(h)
        node = next((name for name, its in h.roles.items() if its == role), "directory")
        restart = {"kind": "kill", "nodes": [node], "start": at - 999 * (role == "lab") - 1, "end": at - 0.1, "firm": None}
        return {"trial": h.of("trial") + [{"key": key, "node": node, "began": at, "at": at, "worked": True}], "fault": h.of("fault") + [restart] * restarting}
    return forge


def alone(h, event, behind_a_firewall=False, status=200):
    """A reply from a node of a lab of two, whose peer is out of reach."""
    real, at = next(each for each in h.of("withdrawal") if len(h.labs[each["lab"]]) == 2 and each["status"] == 200 and each["lab"] not in h.leaving), afterwards(h)
    (peer,) = h.labs[real["lab"]] - {real["node"]}
    fault = {"kind": "split" if behind_a_firewall else "kill", "nodes": [peer], "peer_links": [(real["node"], peer)] * behind_a_firewall,
             "start": at - 2, "end": at + 2, "firm": (at - 1, at + 1)}
    reply = {**real, "event": event, "number": 10 ** 6, "began": at, "got": at, "status": status}
    if event == "deposit":
        reply.update(name="planted", why="new", body={"lab": real["lab"], "deposit": 1, "digest": "planted", "spectra": 1})
    return {event: h.of(event) + [reply], "fault": h.of("fault") + [fault]}


def keep_withdrawn(where):
    def forge(h):
        real, at = next(each for each in h.of("withdrawal") if each["status"] == 200 and "~" not in each["name"]
                        and (each["lab"], each["number"]) not in h.replacements.rivals), afterwards(h)
        kept = {"files": {real["digest"]}, "markers": {data.marker(real["name"])[1][:16]}}
        kept["contexts"] = kept["markers"]
        return {"inspection": h.of("inspection") + [{"node": real["node"], "began": at, "at": at, "files": (), "markers": (), where: kept[where]}]}
    return forge


IN_DEPOSITS += [
    ("REM-8", use_a_revoked_key("token", "gateway")), ("REM-8", use_a_revoked_key("administrator's key", None)),
    ("REM-8", use_a_revoked_key("lab's key", "directory", restarting=True)), ("REM-8", use_a_revoked_key("lab's key", "lab", restarting=True)),
    ("REM-1", lambda h: alone(h, "withdrawal")), ("REM-1", lambda h: alone(h, "withdrawal", behind_a_firewall=True)),
    ("REM-7", lambda h: alone(h, "departure")), ("REM-7", lambda h: alone(h, "departure", status=500)), ("SAV-2", lambda h: alone(h, "deposit", behind_a_firewall=True)),
    ("REM-4", keep_withdrawn("files")), ("REM-4", keep_withdrawn("markers")),
    ("SAV-2", lambda h: {"second_process": h.of("second_process") + [{"at": h.zero, "node": "any", "serves": True}]}),
    ("SEC-5", lambda h: {"memory": h.of("memory") + [{"at": h.zero, "grown_mb": {min(h.replicas): 401}}]}),
]


def a_context(ask):
    return next((lab, number, context) for lab, shown in ask["body"]["deposits"].items() for number, context in shown.items())


def miss_a_correction(h, ask):
    lab, number, _ = a_context(ask)
    correction = {"began": ask["began"] - 12, "got": ask["began"] - 11, "status": 200, "context": {"dataset": "planted"}}
    h.contexts = copy.copy(h.contexts)
    h.contexts.corrections = {**h.contexts.corrections, (lab, int(number)): [correction]}


def lose_a_filtered_hit(h, ask):
    hit = first_hits(ask, is_filtered=True).pop(0)
    assert len(list(h.contexts.spans((hit["lab"], hit["deposit"])))) == 1


def show_a_context_to_the_blocked(h, ask):
    lab = next(lab for lab, reason in ask["body"]["coverage"]["missing"].items() if reason == "declined")
    ask["body"]["deposits"][lab] = {"1": contexts.context_of(h.names[lab, 1])}


def forget_contexts(h):
    bare = lambda listing: {**listing, "body": {"deposits": [{**row, "context": {}} for row in listing["body"]["deposits"]]}}
    return {"listing": [bare(listing) if listing["status"] == 200 else listing for listing in h.of("listing")]}


CONTEXTS_IN_ANSWERS = [
    ("CON-1", lose_a_filtered_hit), ("CON-2", miss_a_correction), ("CON-5", show_a_context_to_the_blocked),
    ("CON-1", lambda h, ask: a_context(ask)[2].pop(next(iter(ask["scope"]["where"])))),
    ("CON-1", lambda h, ask: (ask["scope"]["where"], ask["body"]["labs"][3], ask["body"]["labs"].clear())),
]
CONTEXTS_IN_DEPOSITS = [("CON-3", forget_contexts), ("CON-4", keep_withdrawn("contexts"))]


def outlast_a_region(is_drained):
    """A lab is missing just after its region's 15 s, or as soon as a drained region stops."""
    def forge(h, ask):
        lose("unreachable")(h, ask)
        strands = [] if is_drained else list(h.labs)
        nodes = [name for name, role in h.roles.items() if role == "aggregator"]
        fault = {"kind": "kill", "nodes": nodes, "strands": strands, "start": ask["sent"] - (0.1 if is_drained else 15.1), "end": ask["got"]}
        h.faults = lambda start, end: [fault]
    return forge


def a_sequence(ask):
    assert "sequences" in ask and "where" not in ask["scope"]
    return next(result["labs"] for result in ask["body"]["results"] if result["labs"])


def some_sightings(ask):
    assert "where" not in ask["scope"]
    return next(result["sightings"] for result in ask["body"]["results"] if len(result["sightings"]) > 1)


def change_a_date(h, ask):
    h.dates = {deposit: "1999-01" for deposit in h.names if some_sightings(ask)}


IN_SIGHTINGS = [
    ("EXA-12", lambda h, ask: some_sightings(ask).pop()), ("EXA-12", lambda h, ask: some_sightings(ask).reverse()),
    ("EXA-12", lambda h, ask: some_sightings(ask)[0].update(spectra=some_sightings(ask)[0]["spectra"] + 1)),
    ("EXA-12", lambda h, ask: some_sightings(ask)[0]["best"].update(index=-1)), ("EXA-13", change_a_date),
]


def change_a_run(change):
    def forge(h):
        run = copy.deepcopy(next(run for run in h.of("run") if run["written"] and run["written"]["status"] == "complete"))
        change(run)
        return {"run": h.of("run") + [run]}
    return forge


def hide_a_missing_lab(run):
    run["written"]["batches"][0]["coverage"]["missing"]["lab-0000"] = "deadline"


def overstep(event, kind, find):
    """A real success, in the middle of a fault that forbids it."""
    def forge(h):
        real = next(filter(find, h.of(event)))
        span = (h.zero - 1, real["at"] + 1)
        fault = {"kind": kind, "nodes": [real["node"]], "expired": real.get("key"), "start": span[0], "end": span[1], "firm": span}
        return {"fault": h.of("fault") + [fault]}
    return forge


IN_ANSWERS += [("LIV-12", outlast_a_region(is_drained=False)), ("LIV-13", outlast_a_region(is_drained=True))]
IN_DEPOSITS += [
    ("MEM-1", overstep("deposit", "full_memory", lambda each: each["status"] == 201)), ("RES-1", overstep("trial", "clock", lambda each: each["worked"])),
    ("RES-3", lambda h: {"old_name": h.of("old_name") + [{"at": h.zero, "name": "any", "was_given": True}]}),
]
CONTEXTS_IN_ANSWERS += [("EXA-8", lambda h, ask: a_sequence(ask).pop()), ("EXA-8", lambda h, ask: a_sequence(ask)[0]["forms"].update(PEPTIDE=1))]
IN_RUNS = [
    ("CLI-4", change_a_run(lambda run: run["written"]["results"].pop())), ("CLI-4", change_a_run(hide_a_missing_lab)),
    ("CLI-4", change_a_run(lambda run: run.update(code=1))), ("CLI-10", change_a_run(lambda run: run.update(code=None, written=None))),
    ("CLI-5", change_a_run(lambda run: (run.update(is_strict=True), run["written"].update(status="partial")))),
]
IN_BATCHES_OF_RUNS = [("EXA-1", keep_a_missing_labs_hits)]


def a_replacement(h, ask):
    """The answer's retired deposits of a lab, among them an old reading, and the numbers of that and of the live one that replaced it."""
    assert not ask["scope"]
    about = ask["body"]["coverage"]
    return next((retired, old, h.number_of[name]) for name, (lab, old) in h.replacements.old.items()
                if name in h.replacements.confirmed and h.number_of[name] not in h.removal_sent[lab]
                and old in (retired := about["retired"].get(lab, ())) and h.number_of[name] <= about["covered"].get(lab, 0)
                and (lab, old) not in h.replacements.withdrawals)


def double_a_run(h, ask):
    retired, old, _ = a_replacement(h, ask)
    retired.remove(old)


def drop_a_run(h, ask):
    retired, _, new = a_replacement(h, ask)
    retired.append(new)


def change_a_replacement(change):
    """Every try of one that was confirmed, that nothing stood against, and that is still live."""
    def forge(h):
        name = next(name for name, (lab, _) in reversed(h.replacements.old.items())
                    if name in h.replacements.confirmed and not h.replacements.is_contested(name) and h.number_of[name] not in h.removal_sent[lab])
        return change(h, name, next(each for each in h.replacements.tries[name] if each["status"] in (200, 201)))
    return forge


def lose_a_replacement(h, name, real):
    return {"final": [{**each, "files": [file for file in each["files"] if file != real["body"]["digest"]]} for each in h.of("final")]}


def save_the_refused(h, name, real):
    return {"deposit": [each for each in h.of("deposit") if each["name"] != name] + [{**real, "status": 409, "body": {"detail": "planted"}}]}


def confirm_the_old_readings_withdrawal(h, name, real):
    at = afterwards(h)
    return {"withdrawal": [each for each in h.of("withdrawal") if (each["lab"], each["number"]) != h.replacements.old[name]] + [
        {**real, "event": "withdrawal", "why": "withdraw", "number": real["replaces"], "digest": "planted", "status": 200, "began": at, "got": at}]}


def save_a_copy(h):
    real = next(each for each in h.receipts if len(h.labs[each["lab"]]) > 1 and (each["lab"], each["body"]["deposit"]) in h.replacements.withdrawals)
    number = 1 + max(number for lab, number in h.names if lab == real["lab"])
    return {"deposit": h.of("deposit") + [{**real, "name": data.copy(data.reading(real["name"], 99)), "replaces": None, "body": {**real["body"], "deposit": number, "digest": "planted"}}]}


IN_DEPOSITS += [("LIV-1", lambda h: {"limit": h.of("limit") + [{"at": h.zero, "batches_per_s": left * h.of("limit")[0]["batches_per_s"]} for left in (0.7, 0.5, 0.34)]})]
IN_ANSWERS += [("REP-1", double_a_run), ("REP-1", drop_a_run)]
IN_DEPOSITS += [
    ("SAV-1", change_a_replacement(lose_a_replacement)), ("REP-4", change_a_replacement(save_the_refused)),
    ("REM-5", change_a_replacement(confirm_the_old_readings_withdrawal)), ("REP-3", save_a_copy),
    ("REP-2", change_a_replacement(lambda h, name, real: {"deposit": h.of("deposit") + [{**real, "body": {**real["body"], "replaced": None}}]})),
]


def plant_in_answers(h, files, waiting):
    """(promise, whether it was caught). A forgery for which the record has no fit answer counts as missed."""
    waiting = list(waiting)
    for ask in (ask for path in sorted(h.folder.glob(files)) if waiting for ask in verdict.searches(path)):
        if ask["status"] == 200 and ask["kind"] != "bad" and (ask["length"] < 50000 or ask["stream"] == "run") and waiting:
            for promise, forge in list(waiting):
                try:
                    forge(changed := copy.copy(h), forged := copy.deepcopy(ask))
                except (AssertionError, KeyError, IndexError, StopIteration, ValueError):
                    continue
                waiting.remove((promise, forge))
                found = list(verdict.check_search(changed, forged, Counter()))
                is_pardoned = promise == "TIM-1" and not changed.of("woke_late") and all(verdict.rests_on_timing(*each[:2]) for each in found if each[0] == promise)
                yield promise, not is_pardoned and count(found)[promise] > count(verdict.check_search(h, ask, Counter()))[promise]
    yield from ((promise, False) for promise, _ in waiting)


def count(breaches):
    return Counter(breach[0] for breach in breaches)


def timed(check, h):
    began, found = time.process_time(), count(check(h))
    return time.process_time() - began, check, found


def judge_forged(place):
    """(promise, whether it was caught)"""
    (promise, forge), forged = FORGERIES[place], copy.copy(HISTORY)
    forged.events = {**HISTORY.events, **forge(HISTORY)}
    forged.index()
    return promise, any(count(check(forged))[promise] > before[promise] for _, check, before in QUICKEST_FIRST)


def plant(h):
    """(planted, caught)"""
    has_runs = bool(h.layout.get("has_runs"))
    outcomes = [*plant_in_answers(h, "search-side-*", IN_ANSWERS + CONTEXTS_IN_ANSWERS * bool(h.contexts) + IN_SIGHTINGS * bool(h.layout.get("has_sightings"))),
                *plant_in_answers(h, "search-runs-*", IN_BATCHES_OF_RUNS * has_runs)]
    global HISTORY, FORGERIES, QUICKEST_FIRST  # Forked workers share them.
    HISTORY, FORGERIES = h, IN_DEPOSITS + CONTEXTS_IN_DEPOSITS * bool(h.contexts) + IN_RUNS * has_runs + list(strain_rules.forgeries(h))
    QUICKEST_FIRST = sorted((timed(check, h) for check in verdict.CHECKS), key=lambda each: each[0])
    with verdict.workers() as pool:
        outcomes += pool.map(judge_forged, range(len(FORGERIES)))
    for promise, is_caught in outcomes:
        if not is_caught:
            print("the checker missed a planted breach of", promise)
    return len(outcomes), sum(is_caught for _, is_caught in outcomes)
