"""The rules for replacements, and for the scans of withdrawn deposits. A run's readings are its first deposit and all that replace it."""
from collections import defaultdict
from functools import cached_property

import numpy as np

from . import data
from .spans import FRESH, NEVER, RECOVERY

BESIDE = "a replacement was searched beside the reading that it replaces"
COPY_TAKEN = "a file with a scan of a withdrawn deposit was saved"
SAVED, REFUSED = (200, 201), (400, 409, 412, 428)


class Replacements:
    """What the record says of them. `History` asks this which numbers they gave, and which deposits they removed."""

    def __init__(self, h):
        self.h, self.tries, self.withdrawals, self.rivals = h, defaultdict(list), defaultdict(list), defaultdict(set)
        for each in h.of("deposit"):
            if each.get("replaces"):
                self.tries[each["name"]].append(each)
                self.rivals[each["lab"], each["replaces"]].add(each["name"])
        for each in h.of("withdrawal"):
            if each["why"] == "withdraw":
                self.withdrawals[each["lab"], each["number"]].append(each)
        self.old = {name: (tries[0]["lab"], tries[0]["replaces"]) for name, tries in self.tries.items()}
        self.confirmed = {name: min(receipts) for name, tries in self.tries.items() if (receipts := [each["got"] for each in tries if each["status"] in SAVED])}

    def is_contested(self, name, at=NEVER):
        """Whether by then its old deposit's withdrawal, or another replacement of that, had been sent."""
        old = self.old[name]
        return any(each["began"] < at for each in self.withdrawals.get(old, ())) or any(self.h.first_sent[other] < at for other in self.rivals[old] - {name})

    def is_withdrawn_meanwhile(self, each):
        """Only a replacement that says what it has seen of the lab may revive a run, and these say nothing."""
        return any(other["began"] < each["got"] for other in self.withdrawals.get(self.old[each["name"]], ()))

    def met_another(self, each):
        """Whether a request for an old deposit met a replacement of it, or came within a second of one that was abandoned."""
        old = each["lab"], each.get("replaces") or each.get("number")
        others = [other for name in self.rivals.get(old, ()) for other in self.tries[name]] + self.withdrawals.get(old, []) * bool(each.get("replaces"))
        return any(other is not each and other["began"] < each["got"] and each["began"] < other["got"] + (other["status"] is None) for other in others)

    def nameless(self):
        """(lab, number, name). One that lost a race may be recorded and withdrawn with no receipt, and a list then shows only its size."""
        h = self.h
        named = {(lab, number) for lab, number, _ in h.claims}
        losers = {name for name in self.tries.keys() - {name for *_, name in h.claims} if self.is_contested(name) and data.flaw(name) != "refuse"}
        for listing in h.of("listing"):
            for row in listing["body"]["deposits"] if listing["final"] and listing["status"] == 200 else ():
                if row.get("withdrawn") and (deposit := (listing["lab"], row["deposit"])) not in named:
                    fitting = [name for name in losers if self.old[name][0] == deposit[0] and data.spectra(name) == row["spectra"]]
                    if name := self.likeliest(fitting, *deposit):
                        losers.remove(name)
                        named.add(deposit)
                        yield *deposit, name

    def likeliest(self, names, lab, number):
        """The first that was under way when the lab gave this number."""
        h = self.h
        since = max((h.first_sent[name] for of, other, name in h.claims if of == lab and other < number), default=0)
        until = min((at for (of, other, _), (at, _) in h.claims.items() if of == lab and other > number), default=NEVER)
        was_over = lambda name: all(each["got"] + (each["status"] is None) < since for each in self.tries[name])
        may_linger = lambda name: any(each["status"] not in REFUSED for each in self.tries[name])
        return min((name for name in names if h.first_sent[name] < until and (may_linger(name) or not was_over(name))),
                   key=lambda name: (was_over(name), h.first_sent[name]), default=None)

    def may_have_arrived_after(self, name, at):
        """A request that names a withdrawn deposit brings its run back on purpose. One whose sender hung up may be read later."""
        is_held_up = lambda each: at < each["got"] + RECOVERY or any(each["node"] in fault["nodes"] for fault in self.h.faults(each["began"], at))
        return any(at < each["got"] or each["status"] is None and is_held_up(each) for each in self.tries[name])

    def removals(self):
        """(deposit, since when it may be removed, since when it must be). A replacement that got no number removes nothing."""
        for name, old in self.old.items():
            if name in self.h.number_of:
                new, sent, withdrawals = (old[0], self.h.number_of[name]), self.h.first_sent[name], self.withdrawals.get(old, ())
                yield old, sent, self.confirmed.get(name, NEVER)
                if name not in self.confirmed and self.is_contested(name):
                    yield new, sent, NEVER
                if withdrawals and not self.may_have_arrived_after(name, min(each["began"] for each in withdrawals)):
                    yield new, NEVER, min((each["got"] for each in withdrawals if each["status"] in (200, 204)), default=NEVER)

    @cached_property
    def readings(self):
        """The deposits of each run that anybody has tried to replace, in order."""
        found = {data.run_of(self.h.names[old]): [] for old in self.old.values()}
        for deposit, name in sorted(self.h.names.items()):
            found.get(data.run_of(name), []).append(deposit)
        return list(found.values())

    def absences(self, readings):
        """The spans in which no reading need be searched: from a withdrawal that was not refused, until a later reading is confirmed."""
        for deposit in readings:
            later = min((self.confirmed.get(self.h.names[other], NEVER) for other in readings if other > deposit), default=NEVER)
            yield from ((each["began"], later + FRESH) for each in self.withdrawals.get(deposit, ()) if each["status"] not in REFUSED and each["began"] < later)

    @cached_property
    def table(self):
        """Every answer is held to every run, so these are arrays: each reading's place and run, and each run's first place and its end."""
        place = self.h.oracle.place
        columns = ([place[deposit] for readings in self.readings for deposit in readings],
                   [run for run, readings in enumerate(self.readings) for _ in readings],
                   [place[readings[0]] for readings in self.readings])
        ends = [min((start for start, end in self.absences(readings) if end == NEVER), default=NEVER) for readings in self.readings]
        return *(np.array(column, int) for column in columns), np.array(ends)

    def runs_last_release(self, node, start, end):
        """Whether it did, for each binary that the node ran in that span."""
        starts = [(at, is_old) for each in self.h.of("starts") for at, name, is_old in each["starts"] if name == node and at <= end]
        return [is_old for at, is_old in starts if at < start][-1:] + [is_old for at, is_old in starts if at >= start]

    def went_to_last_release(self, name):
        return any(any(self.runs_last_release(each["node"], each["began"], each["got"])) for each in self.tries.get(name, ()))

    def may_be_refused(self, each):
        """With 409. A lab that refused every replacement would keep all the other rules."""
        h, nodes, start, end = self.h, self.h.labs[each["lab"]], each["began"] - FRESH, each["got"]
        own = [fault for fault in h.faults(start, end) if nodes & set(fault["nodes"])]
        may_be_lost = len(nodes) == 1 and any(fault.get("disk") for fault in own)
        return bool(each["why"] == "unrelated" or self.is_contested(each["name"], end) or may_be_lost)


def one_reading(h, ask, live, after):
    """`live` has the deposits that the coverage says were searched, and the oracle holds the hits to that."""
    all_of, about, began, got = h.replacements, ask["body"]["coverage"], ask["began"], ask["got"]
    places, runs, firsts, ends = all_of.table
    counts = np.bincount(runs[live[places]], minlength=len(firsts))
    for run in np.flatnonzero(counts > 1):
        searched = [deposit for deposit in all_of.readings[run] if live[h.oracle.place[deposit]]]
        names = [h.names[deposit] for deposit in searched]
        is_passing = ask["stream"] != "sweep" and all(
            all_of.old.get(name) == before and began < all_of.confirmed.get(name, NEVER) + FRESH for before, name in zip(searched, names[1:]))
        yield "REP-1", BESIDE if is_passing else "a run stayed doubled", got, f"{names[0]} is searched as {[number for _, number in searched]}"
    for run in np.flatnonzero((counts == 0) & (got < ends) & h.oracle.searched(about["covered"], {}, after)[firsts]):
        readings = all_of.readings[run]
        lab, count = readings[0][0], about["covered"][readings[0][0]]
        is_pinned_before = "as_of" in ask["scope"] and any(number > count and h.first_sent[h.names[lab, number]] < got for _, number in readings)
        if not is_pinned_before and not any(start < got and began < end for start, end in all_of.absences(readings)):
            yield "REP-1", "no reading of a run was searched", got, f"{h.names[readings[0]]} is {readings}, and covered to {count}"


def receipts(h):
    for name, tries in h.replacements.tries.items():
        for each in tries:
            if each["status"] in SAVED and each["body"].get("replaced") != each["replaces"]:
                yield "REP-2", "a receipt does not name the replaced deposit", each["got"], f"{name} was to replace {each['replaces']}: {each['body']}"


def copies(h):
    """A lone node that has lost its disk no longer knows what it withdrew."""
    withdrawn = {}
    for each in sorted(h.of("withdrawal"), key=lambda each: each["began"]):
        withdrawn.setdefault(data.run_of(each["name"]), each["began"])
    for (lab, number), name in h.names.items():
        if data.is_copy(name):
            since, sent = withdrawn[data.origin(name)], h.first_sent[name]
            if len(h.labs[lab]) > 1 or not any(fault.get("disk") and h.labs[lab] & set(fault["nodes"]) for fault in h.faults(since, sent + RECOVERY)):
                yield "REP-3", COPY_TAKEN, sent, f"{name} is deposit {number}"


def refusals(h):
    """A refused upload that withdraws a deposit breaks COV-3 and REP-1, and one that leaves its context breaks CON-2."""
    withdrawn = lambda each: h.replacements.withdrawals.get((each["lab"], h.number_of.get(each["name"])), ())
    not_refused = {each["name"] for each in h.of("deposit") if each["status"] not in REFUSED or any(other["began"] < each["got"] for other in withdrawn(each))}
    for (lab, number, name), (at, source) in h.claims.items():
        if name not in not_refused and source != "size":
            yield "REP-4", "a refused upload was saved", at, f"{name} is deposit {number}"
        elif data.is_unrelated(name) and not h.replacements.is_contested(name, at):
            yield "REP-4", "a file replaced a deposit with which it shares no scan", at, f"{name} is {lab}'s deposit {number}"


CHECKS = [receipts, copies, refusals]


def counted(h):
    tries, copied = h.replacements.tries, [each for each in h.of("deposit") if data.is_copy(each["name"])]
    return {"replacements": len(h.replacements.confirmed),
            "replacements that met a fault": sum(any(each["status"] in (None, 503) and each["why"] != "abandoned" for each in its) for its in tries.values()),
            "contested replacements": sum(map(h.replacements.is_contested, tries)),
            "refused replacements": sum(all(each["status"] in REFUSED for each in its) for its in tries.values()),
            "copies of withdrawn scans": len(copied)}


def gaps(h):
    needed = ["replacements", "contested replacements", "refused replacements", "copies of withdrawn scans"]
    counts = counted(h)
    yield from (f"the record has no {what}" for what in needed if not counts[what])
