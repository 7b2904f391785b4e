"""Holds what the witnesses were given to the removals, and the rest of the load to the promises that no fault excuses."""

from .. import safety

# When a lab's disk and the directory both go back, numbers may be given again (docs/design/directory.md).
WITHOUT_NUMBERS = [safety.on_time, safety.sights]


def removals(history):
    for removal in history["removal"]:
        end = min((each["at"] for each in history["lapse"] if each["at"] > removal["at"]), default=float("inf"))
        who = removal.get("token") or removal.get("who")
        asked = [each for each in history["witness"]
                 if removal["due"] <= each["began"] and each["got"] < end and who in (None, each["who"])
                 and removal.get("gateway") in (None, each["gateway"])]
        for each in asked:
            found = [name for name in each["found"] if removal.get("secret") in (None, name)]
            if found or "token" in removal and each["status"] == 200:
                yield removal["promise"], each["began"], (
                    f"{each['gateway']} gave {each['who']}'s {each['how']} {found}, with {each['body']['coverage']}")
        if end == float("inf") and not any(each["status"] for each in asked):
            yield "X1", removal["at"], f"no witness was heard after the removal of {removal['promise']}"


def judge(events):
    """The violations as (promise, second, what), and the steps as (second, what)."""
    events["search"] = [each for each in events["search"] if each["status"] != 401 or not any(
        span["start"] <= each["got"] and each["began"] <= span["due"] for span in events.get("new_tokens", ()))]
    history, origin = safety.History(events), events["mesh"][0]["at"]
    checks = [removals, *(WITHOUT_NUMBERS if history["renumbering"] else safety.CHECKS)]
    found = [(promise, round((at or origin) - origin, 1), what) for check in checks
             for promise, at, what in check(history)]
    return found, [(round(step["at"] - origin, 1), step["what"]) for step in history["step"]]
