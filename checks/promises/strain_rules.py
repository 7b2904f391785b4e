"""What the episodes of strain.py may cost. Each is compared with a control at the same load, so the machine's own losses count against no fault."""
import json
import statistics
import zlib
from collections import Counter

from .wire import events

KEPT_SHARE, BEYOND = 0.8, 1.5  # Of what a starved tier completes at best, when it is offered over so many times that.
AT_ONCE, PROMPT_SHARE = 0.25, 0.9  # So soon come so many of its refusals.
MOST_LOST = 0.01
MOST_DELAY_MS = 30  # Of the median.
COSTS = {"kills_under_load": "LIV-2", "pausing_labs": "LIV-7"}


def outcome(ask, span):
    if ask["status"] != 200:
        return "no reply" if not ask["status"] else "refused at once" if ask["got"] < ask.get("sent", ask["began"]) + AT_ONCE else "refused late"
    about = json.loads(zlib.decompress(ask["body"]))["coverage"]
    if span.get("restarted") in about["missing"]:
        return "without the restarted lab"
    is_whole = not about.get("stale_members") and set(about["missing"]) <= set(span.get("excused", ()))
    return "partial" if not is_whole else "good" if ask["got"] < ask["due"] + 1 else "late"


def count(h):
    """Adds to each span what became of the main load's batches in it."""
    spans = [(span, Counter(), []) for span in h.of("span")]
    for ask in (ask for path in h.folder.glob("search-main*") if spans for ask in events(path)):
        for span, outcomes, waits in spans:
            if span["start"] <= ask["began"] < span["at"]:
                outcomes[outcome(ask, span)] += 1
                waits.append(ask["got"] - ask["due"])
    for span, outcomes, waits in spans:
        span.update(outcomes=outcomes, good_per_s=outcomes["good"] / (span["at"] - span["start"]), median_ms=1000 * statistics.median(waits or [0]),
                    lost=1 - outcomes["good"] / max(1, span["offered"], len(waits)))


def scenes(h):
    """(control, the spans that follow it)"""
    found = []
    for span in h.of("span"):
        if span["label"] == "control":
            found.append((span, []))
        elif found and found[-1][0]["scene"] == span["scene"]:
            found[-1][1].append(span)
    return found


def offered_per_s(span):
    return span["offered"] / (span["at"] - span["start"])


def refusals(span):
    return span["outcomes"]["refused at once"] + span["outcomes"]["refused late"]


def describe(span):
    return "{scene}, {label}: {good_per_s:.0f} good a second, median {median_ms:.0f} ms, {offered} offered, ".format(**span) + str(dict(span["outcomes"]))


def kept(h):
    for control, spans in scenes(h):
        peak = max(span["good_per_s"] for span in [control, *spans])
        for span in spans:
            at, what = span["start"], f"{describe(span)}; {describe(control)}"
            is_beyond = "times" in span and offered_per_s(span) > BEYOND * peak
            if is_beyond and span["good_per_s"] < KEPT_SHARE * peak:
                yield "LIV-8", "a tier that was short of CPU completed too little", at, f"its peak is {peak:.0f}; {what}"
            if is_beyond and span["outcomes"]["refused at once"] < PROMPT_SHARE * refusals(span):
                yield "LIV-8", "a tier that was short of CPU refused late", at, what
            if span["scene"] in COSTS and span["lost"] - control["lost"] >= MOST_LOST:
                yield COSTS[span["scene"]], f"`{span['scene']}` cost 1% of the batches or more", at, what
            if span["scene"] == "pausing_labs" and refusals(span):
                yield "LIV-7", "a batch was refused for labs that pause", at, what
            if span["scene"] == "stalled_labs" and span["median_ms"] > control["median_ms"] + MOST_DELAY_MS:
                yield "TIM-5", "stalled labs set the median wait", at, what
    for span in h.of("span"):
        if span["outcomes"]["without the restarted lab"]:
            yield "LIV-1", "a lab was missing 3 s after a restart with no other fault", span["start"], describe(span)


def gaps(h):
    yield from (f"no batch was sent in {describe(span)}" for span in h.of("span") if not span["outcomes"].total())
    for control, spans in scenes(h):
        if control["lost"] > 0.05:
            yield f"the mesh did not carry the load even without a fault: {describe(control)}"
        if spans[-1].get("times") and offered_per_s(spans[-1]) < 2 * max(span["good_per_s"] for span in spans):
            yield f"the tier was never offered twice its limit: {describe(spans[-1])}"


def forgeries(h):
    """A breach to plant for each rule whose episode was played."""
    def forged(*spans, **changes):
        return lambda _: {"span": [*h.of("span"), *spans[:-1], {**spans[-1], **changes}]}

    for control, (*_, span) in scenes(h):
        if "times" in span:
            yield "LIV-8", forged(control, span, good_per_s=0.79 * control["good_per_s"], outcomes=Counter())
            yield "LIV-8", forged(control, span, good_per_s=control["good_per_s"], outcomes=Counter({"refused at once": 89, "refused late": 11}))
        if span["scene"] in COSTS:
            yield COSTS[span["scene"]], forged(control, span, lost=control["lost"] + 0.011, outcomes=Counter())
        if span["scene"] == "pausing_labs":
            yield "LIV-7", forged(control, span, lost=0, outcomes=Counter({"refused at once": 1}))
        if span["scene"] == "stalled_labs":
            yield "TIM-5", forged(control, span, median_ms=control["median_ms"] + 31)
    for span in [span for span in h.of("span") if "restarted" in span][:1]:
        yield "LIV-1", forged(span, outcomes=Counter({"without the restarted lab": 1}))
