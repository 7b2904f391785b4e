"""Holds every answer to what labs, the administrator and the researcher had chosen by then.

A `choice` in the record sets one key, such as a lab's entry for a researcher. It may be in force from
when it was sent, and must be from `due`. One that was never confirmed has no `due`.
"""

import itertools

from . import spectra

GROUP = "consortium"
# No run comes near it.
DEFAULT_BUDGET = 1000000


def is_standard(request):
    return (request.get("k", 10) <= 10 and request.get("distinct", "peptide") == "peptide"
            and request.get("precursor_ppm", 20) in (5, 10, 20) and set(request.get("isotope_errors", [0])) <= {0, 1, 2}
            and request.get("fragment_da", 0.02) in (0.02, 0.05, 0.5)
            and "precursor_da" not in request and request.get("fragment_ppm", 20) == 20)


def is_left_out(scope, lab):
    return lab not in scope.get("labs", [lab]) or lab in scope.get("exclude_labs", []) \
        or lab not in scope.get("as_of", [lab])


class Choices:
    def __init__(self, history):
        self.by_key = {}
        for choice in history["choice"]:
            self.by_key.setdefault(tuple(choice["key"]), []).append(choice)

    def values(self, key, default, start, end):
        """Each value that the key may have had at some time from `start` to `end`."""
        found = {default}
        for choice in self.by_key.get(key, ()):
            if choice["due"] and choice["due"] <= start:
                found = {choice["value"]}
            elif choice["began"] <= end:
                found.add(choice["value"])
        return found

    def permissions(self, lab, researcher, start, end):
        entries = [self.values(key, default, start, end) for key, default in [
            ((lab, "researchers", researcher), None), (("member", researcher), False),
            ((lab, "groups", GROUP), None), ((lab, "everyone"), "trusted")]]
        return {own or is_member and group or everyone
                for own, is_member, group, everyone in itertools.product(*entries)}


def access(history):
    choices = Choices(history)
    for search in history.answers + history.lookups if choices.by_key else ():
        body, at, who = search["body"], search["began"], search["researcher"]
        if search["event"] == "lookup":
            request, hit_labs = {}, {each["lab"] for each in body["labs"]}
        else:
            request = spectra.batch(search["name"], search["aims"])
            hit_labs = {hit["lab"] for result in body["results"] for hit in result["hits"]}
        allowing = {"trusted", "standard"} if is_standard(request) else {"trusted"}
        for lab in history.members:
            what, reason = f"{search['gateway']} {search['name']} by {who}: {lab}", body["coverage"]["missing"].get(lab)
            now, lately = (choices.permissions(lab, who, start, search["got"]) for start in (at, at - 10))
            if lab in hit_labs and not now & allowing:
                yield "A1", at, f"{what} gave hits, though its permission was {now}"
            elif not reason and not lately & allowing:
                yield "A1", at, f"{what} is covered, though its permission was {lately}"
            is_rationed = min(choices.values((lab, "daily_budget"), DEFAULT_BUDGET, at, search["got"])) < DEFAULT_BUDGET \
                and "standard" in now
            if reason == "declined" and now <= allowing and not is_rationed:
                yield "A2", at, f"{what} declined, though its permission was {now}"


def scope(history):
    choices = Choices(history)
    for search in history.answers + history.lookups:
        coverage, at, asked = search["body"]["coverage"], search["began"], search.get("scope", {})
        for lab in history.members:
            what, reason = f"{search['gateway']} {search['name']} with {asked}: {lab}", coverage["missing"].get(lab)
            suspended = choices.values(("suspended", lab), False, at, search["got"])
            if is_left_out(asked, lab) != (reason == "excluded"):
                yield "C1", at, f"{what} is {reason or 'covered'}"
            elif reason == "suspended" and True not in suspended or suspended == {True} and reason not in ("suspended", "excluded"):
                yield "C3", at, f"{what} is {reason or 'covered'}, and its suspension is {suspended}"
            elif reason == "declined" and not any(key[0] == lab for key in choices.by_key):
                yield "A2", at, f"{what} declined, and has no policy"
            if not reason and coverage["covered"].get(lab) != asked.get("as_of", coverage["covered"]).get(lab):
                yield "C2", at, f"{what} is covered to {coverage['covered'].get(lab)}"


def withdrawals(history):
    for withdrawal in history["withdrawal"]:
        lab, number = withdrawal["lab"], withdrawal["deposit"]
        for search in history.answers + history.lookups if withdrawal["status"] in (200, 204) or withdrawal.get("holds") else ():
            coverage = search["body"]["coverage"]
            # E1 then forbids its hits.
            if search["began"] >= withdrawal["got"] + 10 and number <= coverage["covered"].get(lab, 0) \
                    and number not in coverage.get("retired", {}).get(lab, ()):
                yield "W1", search["began"], f"{search['gateway']} {search['name']} still searches {lab}'s {number}"


CHECKS = [access, scope, withdrawals]
