"""The rules for searches during an upgrade. `from_deposit` is the option of the made-up next level."""
from .history import FRESH, NEVER, RECOVERY

GOOD_SHARE = 0.99


def laggards(h):
    return {node for each in h.of("laggards") for node in each["nodes"]}


def new_option(h, ask, tally):
    """Whether the labs that are covered obeyed it is for the oracle to say."""
    missing = ask["body"]["coverage"]["missing"] if ask["status"] == 200 else {}
    outdated = [lab for lab, reason in missing.items() if reason == "outdated"]
    if "from_deposit" not in ask["scope"]:
        if outdated:
            yield "UPG-5", "a lab was outdated for a search without a new option", ask["got"], str(outdated)
        return
    raised = next(iter(h.of("level")), {"began": NEVER, "got": NEVER})
    if ask["status"] == 200 and ask["got"] < raised["began"]:
        yield "UPG-2", "a new option was taken before the level rose", ask["got"], ""
    if ask["status"] == 400 and ask["began"] > raised["got"] + FRESH:
        yield "UPG-2", "a new option was refused after the level rose", ask["got"], ask["body"]["detail"]
    tally["new options refused for the level"] += ask["status"] == 400 and "needs level" in ask["body"]["detail"]
    tally["new options answered"] += ask["status"] == 200 and any(result["hits"] for result in ask["body"]["results"])
    tally["labs that were outdated"] += len(outdated)
    unable = laggards(h) | {node for fault in h.faults(ask["began"] - RECOVERY, ask["got"]) for node in fault["nodes"]}
    if wronged := [lab for lab in outdated if not h.labs[lab] <= unable]:
        yield "UPG-5", "a lab was outdated although a node of it runs the new release", ask["got"], str(wronged)


def warming_up(h, ask):
    """A gateway keeps its port closed until it can answer, or for 2 s."""
    if h.layout.get("is_upgraded") and ask["status"] == 503 and "not yet heard from the directory" in ask["body"]["detail"]:
        if any(ask["gateway"] in fault["nodes"] and fault["end"] < ask["got"] for fault in h.faults(ask["got"] - 1, ask["got"])):
            yield "UPG-1", "a gateway opened its port before it could answer", ask["got"], ask["body"]["detail"]


def count_good(h, ask, tally):
    """A batch is good if it covers every healthy lab within 1 s of when it was due. Only a lab of one node is unhealthy, around its restart."""
    if ask["stream"] != "main" or ask.get("handed_on") or not any(each["start"] <= ask["due"] <= each["end"] for each in h.of("upgrade")):
        return
    tally["batches during the upgrade"] += 1
    tally["batches that went to the other gateway"] += "first_gateway" in ask
    if ask["status"] == 200 and ask["got"] <= ask["due"] + 1 and not ask["body"]["coverage"].get("stale_members"):
        restarted = [set(fault["nodes"]) for fault in h.faults(ask["due"] - RECOVERY, ask["got"])]
        tally["good batches"] += all(h.labs[lab] in restarted for lab in ask["body"]["coverage"]["missing"])
        tally["batches that lacked no lab at all"] += not ask["body"]["coverage"]["missing"]


def good_share(h, tally):
    for each in h.of("upgrade"):
        if (good := tally["good batches"]) < GOOD_SHARE * (batches := tally["batches during the upgrade"]):
            yield "UPG-1", "too few batches were good", each["end"], f"{good} of {batches}"


def count_replacements(h, tally):
    """Those with a receipt, by the release that took them. The last kind goes on with a chain that the last release began."""
    all_of, raised = h.replacements, min((each["got"] for each in h.of("level")), default=NEVER)
    for name, got in all_of.confirmed.items():
        is_new = not all_of.went_to_last_release(name)
        tally["replacements by the last release"] += not is_new and got < raised
        tally["replacements at the new level"] += is_new and got > raised
        tally["replacements of the last release's replacements"] += is_new and all_of.went_to_last_release(h.names[all_of.old[name]])


def gaps(h, tally):
    if h.layout.get("is_upgraded"):
        needed = ["new options refused for the level", "new options answered", "labs that were outdated"] * h.layout["has_made_up_level"]
        needed += ["batches during the upgrade" for each in h.of("episode") if each["name"] == "upgrade"]
        if h.layout.get("has_last_release"):
            count_replacements(h, tally)
            needed += ["replacements by the last release", "replacements at the new level"]
            needed += ["replacements of the last release's replacements" for each in h.of("episode") if each["name"] == "upgrade_records"]
        yield from (f"the record has no {what}" for what in needed if not tally[what])
