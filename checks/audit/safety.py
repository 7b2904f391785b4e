"""What no fault excuses. Each check yields (promise, time, what happened); promises.md has the names."""

import hashlib
import json
import multiprocessing
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

from . import oracle, spectra

REASONS = {"stalled", "unreachable", "deadline", "overloaded", "behind", "damaged", "unproven", "invalid",
           "declined", "excluded", "suspended"}  # check_policy.py says when these three are allowed.


class History:
    """A record, with what every check needs to look up."""

    def __init__(self, events):
        self.events = events
        self.members = events["mesh"][0]["members"]
        self.nodes = {name: node for mesh in events["mesh"] for name, node in mesh["nodes"].items()}
        self.lab_nodes = {lab: {name for name, node in self.nodes.items() if node["lab"] == lab}
                          for lab in self.members}
        self.answers = [search for search in self["search"] if search["status"] == 200]
        self.lookups = [lookup for lookup in self["lookup"] if lookup["status"] == 200]
        self.acks = [deposit for deposit in self["deposit"] if deposit["status"] in (200, 201)]
        self.first_sent = {upload["name"]: upload["at"] for upload in reversed(self["upload"])}
        self.retired = {(each["lab"], each["deposit"]): each["at"] for each in reversed(self["retirement"])}
        self.withdrawn = {(each["lab"], each["deposit"]) for each in self["withdrawal"]}
        self.gone = {each["lab"]: each["at"] for each in reversed(self["departure"])}
        self.claims = [(ack["lab"], ack["body"]["deposit"], ack["name"], ack["got"]) for ack in self.acks]
        self.claims += [(listing["lab"], each["deposit"], each["name"], listing["got"])
                        for listing in self["listing"] if listing["status"] == 200
                        for each in listing["body"]["deposits"]
                        if not (each.get("withdrawn") and (listing["lab"], each["deposit"]) in self.withdrawn)]
        self.names = {(lab, number): name for lab, number, name, _ in reversed(self.claims)}

    def __getitem__(self, kind):
        return self.events.get(kind, [])


def numbers(history):
    seen = {}
    for lab, number, name, at in {claim[:3]: claim for claim in history.claims}.values():
        if history.names[lab, number] != name:
            yield "S3", at, f"{lab} deposit {number} is both {name} and {history.names[lab, number]}"
        if seen.setdefault((lab, name), number) != number:
            yield "S4", at, f"{name} is both deposit {number} and {seen[lab, name]}"
        if name not in history.first_sent or spectra.flaw(name) == "refuse":
            yield "S5", at, f"{lab} holds {name}, which is faulty or was never sent"


def saved(history):
    finals = [listing for listing in history["listing"] if listing["final"]]
    for lab in set(history.members) - {listing["lab"] for listing in finals} - set(history.gone):
        yield "S1", None, f"{lab} was never listed at the end"
    for listing in finals:
        lab, at = listing["lab"], listing["got"]
        if listing["status"] != 200:
            yield "S1", at, f"{lab} cannot list its deposits at the end: {listing.get('body')}"
            continue
        listed = listing["body"]["deposits"]
        if [each["deposit"] for each in listed] != list(range(1, len(listed) + 1)):
            yield "S3", at, f"{lab}'s numbers have a gap"
        held = {each["name"] for each in listed if not each.get("restore")}
        held |= {history.names[key] for key in history.withdrawn}
        for name in {ack["name"] for ack in history.acks if ack["lab"] == lab} - held:
            yield "S1", at, f"{name} was acknowledged, and node {listing['node']} lacks it at the end"


def receipts(history):
    for ack in history.acks:
        lab, name, at, entries = ack["lab"], ack["name"], ack["got"], spectra.entries(ack["name"])
        if (ack["body"]["lab"], ack["body"]["spectra"]) != (lab, len(entries) - entries.count(None)):
            yield "S5", at, f"the receipt for {name} is {ack['body']}"
        throughout = [fault for fault in history["fault"]
                      if fault["firm"][0] < history.first_sent[name] and at < fault["firm"][1]]
        if any(fault["outage"] for fault in throughout):
            yield "S2", at, f"{name} was acknowledged without a directory majority"
        # A simulated cut spares the links inside a lab, so only these surely keep a disk from writing.
        lost = {node for fault in throughout if fault["kind"] not in ("cut", "deaf", "mute", "reset")
                for node in fault["down"] + fault["no_disk"]}
        nodes = history.lab_nodes[lab]
        if len(nodes - lost) < min(2, len(nodes)):
            yield "S6", at, f"{name} was acknowledged while {nodes & lost} could not store it"


def coverage(history):
    acked = {lab: [(ack["got"], ack["body"]["deposit"]) for ack in history.acks if ack["lab"] == lab]
             for lab in history.members}
    for search in history.answers + history.lookups:
        body, at, who = search["body"], search["began"], f"{search['gateway']} {search['name']}"
        covered, missing = body["coverage"]["covered"], body["coverage"]["missing"]
        is_stale = body["coverage"].get("stale_members", False)
        members = [lab for lab in history.members
                   if lab in covered or lab in missing or history.gone.get(lab, 1e99) > search["got"]]
        if sorted([*covered, *missing]) != members or not REASONS.issuperset(missing.values()):
            yield "E2", at, f"{who}: the coverage is {body['coverage']}"
        if body["status"] != ("partial" if missing or is_stale else "complete"):
            yield "E3", at, f"{who}: {body['status']} with {body['coverage']}"
        if not is_stale and any(fault["outage"] and fault["firm"][0] + 8 < at and search["got"] < fault["firm"][1]
                                for fault in history["fault"]):
            yield "E3", at, f"{who}: calls its members fresh, 8 s after the directory lost its majority"
        for lab, count in covered.items():
            owed = max((number for got, number in acked.get(lab, ()) if got + 10 <= at), default=0)
            if count < owed and "as_of" not in search.get("scope", {}):
                yield "F1", at, f"{who}: covers {lab} to {count}, but {owed} was acknowledged 10 s before"
            if count and history.first_sent.get(history.names.get((lab, count)), 1e99) > search["got"] + 0.1:
                yield "S3", at, f"{who}: covers {lab} to {count}, a deposit that nobody had sent"
        if omitted := body["coverage"].get("retired_omitted"):  # No audit retires over 10,000 deposits.
            yield "E4", at, f"{who}: does not list the retired deposits of {omitted}"
        for lab, withdrawn in body["coverage"].get("retired", {}).items():
            if any(history.retired.get((lab, number), 1e99) > search["got"] for number in withdrawn):
                yield "E4", at, f"{who}: calls {lab}'s {withdrawn} retired"


def compare(search):
    request, body = {**spectra.batch(search["name"], search["aims"]), **search.get("scope", {})}, search["body"]
    digest = hashlib.sha256(json.dumps(request).encode()).hexdigest()
    assert search["event"] == "printout" or digest == search["sha256"], "not this audit's record"
    if [result["id"] for result in body["results"]] != [query["id"] for query in request["spectra"]]:
        return "the results are not those of the spectra, in order"
    for query, result in zip(request["spectra"], body["results"]):
        right = ORACLE.top(query, request, body["coverage"]["covered"], body["coverage"].get("retired", {}))
        right = [(hit[0] / 1e6, *hit[1:]) for hit in right]
        given = [(hit["score"], hit["lab"], hit["deposit"], hit["index"], hit["peptide"], hit["charge"],
                  hit["matched_peaks"], oracle.rounded(hit["precursor_mz"] * 100000)) for hit in result["hits"]]
        if given != right:
            rank, pair = next((rank, pair) for rank, pair in enumerate(zip(given + [None], right + [None]))
                              if pair[0] != pair[1])
            settings = {key: value for key, value in request.items() if key != "spectra"}
            return f"{query['id']} rank {rank} is {pair[0]}, not {pair[1]}, with {settings}"
    return None


def exact(history):
    global ORACLE  # Forked workers share it.
    ORACLE, answers = oracle.Oracle(history.names), history.answers + history["printout"]
    # Unlike multiprocessing's pool, this one fails when a worker is killed, and does not wait for ever.
    with ProcessPoolExecutor(min(6, multiprocessing.cpu_count()), multiprocessing.get_context("fork")) as pool:
        for search, wrong in zip(answers, pool.map(compare, answers, chunksize=10)):
            if wrong:
                yield "E1", search["began"], f"{search['gateway']} {search['name']}: {wrong}"


def counts(history):
    holders = defaultdict(Counter)
    for held in ORACLE.held if history.lookups else ():
        holders[held.peptide][held.lab, held.deposit] += 1
    for lookup in history.lookups:
        coverage, right = lookup["body"]["coverage"], Counter()
        for (lab, deposit), count in holders[spectra.sought(lookup["name"])[1]].items():
            if deposit <= coverage["covered"].get(lab, 0) and deposit not in coverage.get("retired", {}).get(lab, ()):
                right[lab] += count
        given = sorted((each["lab"], each["spectra"]) for each in lookup["body"]["labs"])
        if given != sorted(right.items()):
            yield "E5", lookup["began"], f"{lookup['gateway']} {lookup['name']}: {given}, not {sorted(right.items())}"


def on_time(history):
    for search in history.answers + history.lookups + [each for each in history["surge"] if each["status"] == 200]:
        late = search["got"] - search["sent"] + search.get("held", 0) - search["deadline"]
        if late > 0:
            yield "T1", search["got"], (f"{search['gateway']} {search['name']}: answered {late * 1000:.1f} ms "
                                        f"after a deadline of {search['deadline'] * 1000:.0f} ms")


def is_problem(reply):
    return (reply["type"] or "").startswith("application/problem+json") and bool(reply["body"].get("detail"))


def refusals(history):
    for reply in history["search"] + history["lookup"] + history["surge"] + history["deposit"]:
        status, allowed = reply["status"], [None, 200, 429, 503]
        if reply["event"] == "deposit":
            allowed += [400] if spectra.flaw(reply["name"]) == "refuse" else [201]
            allowed += [409] if any(history.names.get(key) == reply["name"] for key in history.retired) else []
        if status not in allowed or (status or 0) >= 400 and not is_problem(reply) \
                or status in (429, 503) and not reply["retry_after"]:
            yield "T2", reply["got"], f"{reply['event']} {reply['name']}: {status} {reply.get('body')}"
    for probe in history["probe"]:
        if probe["status"] not in probe["allowed"] or not is_problem(probe):
            yield "H1", probe["got"], f"{probe['what']}: {probe['status']} {probe.get('body', probe.get('error'))}"


def sights(history):
    for sight in history["sight"]:
        if sight["saw"] not in sight["allowed"]:
            yield sight["promise"], sight["at"], f"{sight['what']}: {sight['saw']}, not {sight['allowed']}"


CHECKS = [numbers, saved, receipts, coverage, exact, counts, on_time, refusals, sights]
