"""Shows that the checker can fail. Each planted bug is one breach in a real record of a full run."""

import copy
import sys
from collections import Counter

from . import record, spectra
from .verdict import judge

PLANTED_BUGS = []


def breaks(promise):
    return lambda forge: PLANTED_BUGS.append((promise, forge))


def answers(events):
    """The complete answers, the latest first."""
    return [each for each in reversed(events["search"]) if each["status"] == 200
            and each["body"]["status"] == "complete" and not each["name"].startswith("sweep")]


def hit_lists(events):
    return (result["hits"] for each in answers(events) for result in each["body"]["results"]
            if len(result["hits"]) > 2)


def receipt(events):
    return next(each for each in events["deposit"] if each["status"] == 201 and each["lab"] == "lab-0005")


def blanket(events, **fields):
    """Claims that a fault was in force throughout."""
    events["fault"].append({"kind": "crash", "start": 0, "end": 1, "firm": [0, 1e99], "outage": False,
                            "down": [], "no_disk": [], **fields})


@breaks("S1")
def a_lost_deposit(events):
    for listing in events["listing"]:
        if listing["final"] and listing["lab"] == "lab-0005":
            del listing["body"]["deposits"][-3:]


@breaks("S2")
def a_receipt_without_a_majority(events):
    blanket(events, outage=True)


@breaks("S3")
def a_number_used_twice(events):
    receipt(events)["body"]["deposit"] += 1


@breaks("S4")
def a_file_with_two_numbers(events):
    events["deposit"].append(copy.deepcopy(receipt(events)))
    events["deposit"][-1]["body"]["deposit"] = 9999


@breaks("S5")
def half_a_deposit(events):
    receipt(events)["body"]["spectra"] -= 1


@breaks("S6")
def a_receipt_without_a_disk(events):
    blanket(events, no_disk=["lab-0005"])


@breaks("F1")
def a_stale_count(events):
    answers(events)[0]["body"]["coverage"]["covered"]["lab-0005"] = 1


@breaks("E1")
def a_withheld_hit(events):
    next(hit_lists(events)).pop()


@breaks("E1")
def a_duplicate(events):
    hits = next(hit_lists(events))
    hits[1] = hits[0]


@breaks("E1")
def a_last_digit(events):
    next(hit_lists(events))[2]["score"] -= 1e-6


@breaks("E1")
def a_tie_the_wrong_way(events):
    hits = next(hits for hits in hit_lists(events) if hits[0]["score"] == hits[1]["score"])
    hits[:2] = hits[1::-1]


@breaks("E2")
def an_unlisted_lab(events):
    del answers(events)[0]["body"]["coverage"]["covered"]["lab-0005"]


@breaks("E3")
def silently_incomplete(events):
    coverage = answers(events)[0]["body"]["coverage"]
    coverage["missing"][coverage["covered"].popitem()[0]] = "stalled"


@breaks("E4")
def retired_by_nobody(events):
    answers(events)[0]["body"]["coverage"]["retired"] = {"lab-0005": [9999]}


@breaks("T1")
def a_millisecond_late(events):
    search = answers(events)[0]
    search["got"] = search["sent"] + search["deadline"] + 0.001


@breaks("T1")
def late_by_its_handshake(events):
    search = answers(events)[0]
    search["held"] = search["deadline"]


@breaks("T2")
def a_bare_refusal(events):
    answers(events)[0].update(status=503, type=None)


@breaks("T3")
def silence(events):
    events["search"][-1]["status"] = None


@breaks("L1")
def refusing_every_fifth_batch(events):
    for search in events["search"][::5]:
        search.update(status=503, type=None)


@breaks("L2")
def refusing_deposits(events):
    for deposit in events["deposit"][::3]:
        deposit["status"] = None


@breaks("L3")
def a_slow_return(events):
    for search in events["search"]:
        if search["began"] > events["fault"][-1]["start"] and not search["name"].startswith("sweep"):
            search["status"] = None


@breaks("L4")
def no_healing(events):
    events["search"][-1]["body"]["status"] = "partial"


def stage(events, **fields):
    """Claims that a scene was played throughout."""
    events.setdefault("scene", []).append({"kind": "forged", "at": 0, "provoked": True, "span": [0, 1e99], **fields})


@breaks("L5")
def behind_through_an_outage(events):
    stage(events, never={"lab-0005": ["behind"]}, span=[answers(events)[0]["due"], 1e99])
    search = answers(events)[0]
    search["deadline"], search["body"]["coverage"]["missing"] = 60, {"lab-0005": "behind"}


@breaks("T4")
def waiting_for_the_stalled(events):
    stage(events, without_waiting=True)
    for search in answers(events):
        search["got"] = search["sent"] + 0.93 * search["deadline"]


@breaks("X1")
def a_scene_that_missed(events):
    stage(events, provoked=False)


@breaks("H1")
def a_bad_request_accepted(events):
    events["probe"][0]["status"] = 200


@breaks("O1")
def a_loss_called_too_soon(events):
    events["sight"] = [{"promise": "O1", "at": 0, "what": "forged", "saw": [1], "allowed": [None]}]


def choose(events, key, value):
    """Claims that something was chosen long ago."""
    events.setdefault("choice", []).append({"key": key, "value": value, "began": 0, "due": 1})


def leave_out(events, reason):
    coverage = answers(events)[0]["body"]["coverage"]
    del coverage["covered"]["lab-0005"]
    coverage["missing"]["lab-0005"] = reason


@breaks("A1")
def an_answer_to_the_blocked(events):
    choose(events, ["lab-0005", "everyone"], "blocked")


@breaks("A1")
def wide_options_at_a_guarded_lab(events):
    choose(events, ["lab-0005", "everyone"], "standard")


@breaks("A2")
def declining_the_trusted(events):
    choose(events, ["lab-0005", "everyone"], "trusted")
    leave_out(events, "declined")


@breaks("C1")
def excluded_by_nobody(events):
    leave_out(events, "excluded")


@breaks("C2")
def another_count_than_was_asked(events):
    search = answers(events)[0]
    search.update(event="printout", scope={"as_of": {**search["body"]["coverage"]["covered"], "lab-0005": 1}})


@breaks("E1")
def hits_from_before_after(events):
    search = next(each for each in answers(events) if any(result["hits"] for result in each["body"]["results"]))
    search.update(event="printout", scope={"after": search["body"]["coverage"]["covered"]})


@breaks("E5")
def a_holder_left_out(events):
    search = answers(events)[0]
    names = (f"lookup.{number}" for number in range(999))
    name = next(name for name in names if spectra.sought(name)[1].startswith("MARKERK"))
    events["lookup"] = [{**search, "event": "lookup", "name": name, "body": {**search["body"], "labs": []}}]


@breaks("C3")
def searching_the_suspended(events):
    choose(events, ["suspended", "lab-0005"], True)


@breaks("W1")
def searching_the_withdrawn(events):
    events["withdrawal"] = [{"lab": "lab-0005", "deposit": receipt(events)["body"]["deposit"], "status": 200, "got": 0}]


def main(path):
    events = record.read([path])
    # Only the last searches are kept, or each planted bug would repeat the whole brute-force search.
    events["search"] = [each for each in events["search"] if each["began"] > events["fault"][-1]["start"]]
    before, missed = Counter(each["promise"] for each in judge(events)["violations"]), 0
    for promise, forge in PLANTED_BUGS:
        forged = copy.deepcopy(events)
        forge(forged)
        caught = sum(each["promise"] == promise for each in judge(forged)["violations"]) > before[promise]
        missed += not caught
        print(promise, forge.__name__.replace("_", " "), "caught" if caught else "MISSED", flush=True)
    return missed


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
