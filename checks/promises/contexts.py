"""The contexts that curators give, the filters that researchers use, and the rules for both."""
import random
import re
from collections import defaultdict

import numpy as np

from . import data
from .replacement_rules import REFUSED
from .spans import FRESH, NEVER

# The spellings in one tuple mean the same.
VALUES = {
    "organism": [("human", "Homo sapiens", "NCBITaxon:9606"), ("mouse", "Mus musculus"), ("sea serpent", "Sea Serpent")],
    "country": [("Kenya", "KE"), ("Uganda", "UG")],
    "origin": [("clinical",), ("synthetic",)],
}
MEANING = {spelling: spellings[0] for values in VALUES.values() for spellings in values for spelling in spellings}
FILTERS = [
    {"organism": ["human"]},
    {"organism": ["Mus musculus", "sea serpent"]},
    {"country": ["KE"], "origin": ["clinical"]},
    {"organism": ["NCBITaxon:9606"], "country": ["Kenya", "Uganda"], "origin": ["synthetic"]},
]
TAG = re.compile(rb"tag-([A-Z]{16})-")


def context_of(name, version=0):
    """Its `dataset` names the deposit and the version, so that a stale one shows, and one on a disk can be found."""
    rng = random.Random(f"context {name} {version}")
    fields = {field: rng.choice(rng.choice(values)) for field, values in VALUES.items() if rng.random() < 0.85}
    is_bare = rng.random() < (0.4 if version == 0 and name != data.origin(name) else 0.1)  # A replacement then inherits.
    return {} if is_bare else {**fields, "dataset": f"tag-{data.marker(name)[1][:16]}-{version}"}


def matches(context, where):
    return all(MEANING.get(context.get(field)) in map(MEANING.get, values) for field, values in where.items())


class Contexts:
    """Which contexts each deposit may have had, and when."""

    def __init__(self, h):
        self.oracle, self.corrections = h.oracle, defaultdict(list)
        for each in sorted(h.of("correction"), key=lambda each: each["began"]):
            if each["seen_at"] and each["status"] != 412:  # The others were never sent, or must change nothing.
                self.corrections[each["lab"], each["number"]].append(each)
        self.first = {}
        for deposit, name in sorted(h.names.items()):
            self.first[deposit] = self.at_replacement(h, name) if name in h.replacements.old else [context_of(name)]
        places, starts, ends, contexts = zip(*((place, *span) for deposit, place in h.oracle.place.items() for span in self.spans(deposit)))
        self.places, self.starts, self.ends = np.array(places), np.array(starts), np.array(ends)
        self.matched = [np.array([matches(context, where) for context in contexts]) for where in FILTERS]

    def at_replacement(self, h, name):
        """It has its own context, or else the old deposit's last. A correction of that one may reach it if it came meanwhile or is in doubt."""
        old = h.replacements.old[name]
        corrections = [each for each in self.corrections.get(old, ()) if each["status"] not in REFUSED]
        if own := context_of(name):
            return [own] + [each["context"] for each in corrections if each["status"] != 200 or h.first_sent[name] < each["got"]]
        inherited = self.first[old]
        for each in corrections:
            inherited = [each["context"]] + inherited * (each["status"] != 200)
        return inherited + [{}] * (old in h.replacements.withdrawals)

    def spans(self, deposit):
        """(from, until, context). A deposit's corrections are sent one after another. One that failed may take effect, until a later one is confirmed."""
        until = NEVER
        for each in reversed(self.corrections.get(deposit, ())):
            yield each["began"], until, each["context"]
            until = each["got"] + FRESH if each["status"] == 200 else until
        yield from ((0, until, context) for context in self.first.get(deposit, [None]))

    def possible(self, deposit, start, end):
        return [context for since, until, context in self.spans(deposit) if since <= end and start <= until]

    def matching(self, ask):
        """The deposits that the filter must keep, and those that it may keep."""
        matched, is_possible = self.matched[FILTERS.index(ask["scope"]["where"])], (self.starts <= ask["got"]) & (ask["began"] <= self.ends)
        must, may = np.ones(len(self.oracle.deposits), bool), np.zeros(len(self.oracle.deposits), bool)
        must[self.places[is_possible & ~matched]], may[self.places[is_possible & matched]] = False, True
        return must, may

    def chosen(self, must, may, hits):
        """A deposit in doubt that has no hit changes no top k, so the hits show all that matters of the lab's choice."""
        kept = must.copy()
        places = [self.oracle.place[deposit] for hit in hits if (deposit := (hit["lab"], hit["deposit"])) in self.oracle.place]
        kept[places] = may[places]
        return kept


def hits_of(body):
    """A sighting counts as its best match."""
    best = [{"lab": row["lab"], **row["best"]} for result in body.get("results", ()) for row in result.get("sightings", ())]
    return [hit for result in body.get("results", ()) for hit in result.get("hits", ())] + best


def rows_of(body):
    """Of a look-up of one peptide, or of many sequences."""
    return [row for result in body.get("results", [body]) for row in result.get("labs", ())]


def counts(h, ask, live):
    given = {row["lab"]: row["spectra"] for row in ask["body"]["labs"]}
    least, most = (dict(h.oracle.holders(ask["peptide"], live & kept)) for kept in h.contexts.matching(ask))
    if any(not least.get(lab, 0) <= given.get(lab, 0) <= most.get(lab, 0) for lab in h.labs):
        yield "CON-1", "a wrong count", ask["got"], f"{ask['peptide']}: {given}, not from {least} to {most}"


def shown(h, ask):
    body, got, where = ask["body"], ask["got"], ask["scope"].get("where")
    given = {(lab, int(number)): context for lab, contexts in body.get("deposits", {}).items() for number, context in contexts.items()}
    if not (where or ask["scope"].get("context")):
        if given:
            yield "CON-5", "contexts came unasked", got, str(given)[:200]
        return
    used = {(hit["lab"], hit["deposit"]) for hit in hits_of(body)}
    for row in rows_of(body):
        used |= {(row["lab"], int(number)) for number in row.get("by_context", ())}
        if "by_context" not in row:  # A count of deposits that have no context is not divided, and `{}` says so.
            used |= {deposit for deposit, context in given.items() if deposit[0] == row["lab"] and not context}
        if (where or "by_context" in row) and sum(row.get("by_context", {}).values()) != row["spectra"]:
            yield "CON-1", "a count is not divided among its contexts", got, str(row)
    # ACC-1 forbids hits and counts for a blocked researcher, so this forbids contexts too.
    if leaked := given.keys() - used:
        yield "CON-5", "a context came without a hit", got, f"{sorted(leaked)[:9]}, to researcher {ask['researcher']}"
    if where and (bare := [deposit for deposit in used if not matches(given.get(deposit, {}), where)]):
        yield "CON-1", "a hit does not show a context that matches", got, f"{bare[0]} shows {given.get(bare[0])} for {where}"
    for deposit, context in given.items():
        if context not in (possible := h.contexts.possible(deposit, ask["began"], got)):
            yield "CON-2", "a stale or wrong context", got, f"{deposit} shows {context}, not one of {possible[:3]}"


def lasting(h):
    for listing in h.of("listing") if h.contexts else ():
        for row in listing["body"]["deposits"] if listing["final"] and listing["status"] == 200 else ():
            context, at = row.get("context") or {}, listing["got"]
            if row.get("withdrawn") and context:
                yield "CON-4", "a withdrawn deposit has a context at the end", at, f"{listing['node']} lists {row}"
            possible = h.contexts.possible((listing["lab"], row["deposit"]), listing["began"], at)
            if not (row.get("withdrawn") or row.get("retired")) and context not in possible:
                yield "CON-3", "a context is lost or old at the end", at, f"{listing['node']} lists {row}, not one of {possible[:3]}"
