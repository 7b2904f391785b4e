"""What the mesh owes wherever no fault excuses it, so that refusing everything cannot pass."""

import statistics
from collections import Counter

from . import spectra

GRACE = 5
FLOOR = 0.9
# Somebody chose these, and check_policy.py checks that they did.
CHOSEN = {"declined", "excluded", "suspended"}
RESTARTS = {"crash", "old", "empty", "corrupt", "truncated", "bad_index", "power"}


def end_of(history, fault):
    """A node that restarts cannot prove itself until there is a directory (docs/reference/promises.md, 2)."""
    ends = [outage["end"] for outage in history["fault"]
            if outage["outage"] and outage["start"] <= fault["end"] + 1 and fault["kind"] in RESTARTS
            and fault["end"] <= outage["end"]]
    return max([fault["end"], *ends])


class Service:
    def __init__(self, history):
        self.history, self.figures = history, {}
        self.spans = [(fault["start"], end_of(history, fault), fault) for fault in history["fault"]]

    def faults(self, start, end):
        return [fault for first, last, fault in self.spans if first <= end and start <= last + GRACE]

    def down(self, start, end):
        return {node for fault in self.faults(start, end) for node in fault["down"]}

    def shortfall(self, search):
        """Why a batch is not good, or None. A lab with one untouched node is owed."""
        if search["status"] != 200:
            return f"status {search['status']}"
        down = self.down(search["due"], search["got"])
        for lab, reason in search["body"]["coverage"]["missing"].items():
            if self.history.lab_nodes[lab] - down and reason not in CHOSEN:
                return f"a healthy lab {reason}"
        return "late" if search["got"] - search["due"] > search["deadline"] else None

    def batches(self):
        owed = [search for search in self.history["search"] if search["deadline"] >= 1
                and search["gateway"] not in self.down(search["due"], search["got"])]
        for search in owed:
            if search["status"] is None:
                yield "T3", search["began"], f"{search['gateway']} neither answered nor refused: {search.get('error')}"
        outcomes = Counter(self.shortfall(search) or "good" for search in owed)
        self.figures["owed_batches"] = dict(outcomes)
        if outcomes["good"] < FLOOR * len(owed) or not owed:
            yield "L1", None, f"too few good batches: {dict(outcomes)}"

    def cut_answers(self):
        """No surge or pause excuses these, but only the gateway's death."""
        for reply in self.history["search"] + self.history["lookup"] + self.history["surge"]:
            if reply.get("error") == "the body was cut short" and not any(
                    fault["kind"] in RESTARTS | {"blackout"} and reply["gateway"] in fault["down"]
                    for fault in self.faults(reply["began"], reply["got"])):
                yield "T3", reply["began"], f"{reply['gateway']} cut an answer short"

    def lookups(self):
        owed = [{**lookup, "due": lookup["began"]} for lookup in self.history["lookup"]
                if lookup["gateway"] not in self.down(lookup["began"], lookup["got"])]
        outcomes = Counter(self.shortfall(lookup) or "good" for lookup in owed)
        self.figures["owed_lookups"] = dict(outcomes)
        if outcomes["good"] < FLOOR * len(owed):
            yield "L1", None, f"too few good look-ups: {dict(outcomes)}"

    def deposits(self):
        history, outcomes = self.history, Counter()
        acked = {ack["name"] for ack in history.acks}
        last_try = {deposit["name"]: deposit["got"] for deposit in history["deposit"]}
        for offer in history["offer"]:
            # Only the first tries count: a fault long after them excuses nothing.
            faults = self.faults(offer["at"], min(offer["at"] + 6, last_try.get(offer["name"], 1e99)))
            nodes = history.lab_nodes[offer["lab"]]
            working = nodes - {node for fault in faults for node in fault["down"] + fault["no_disk"]}
            if len(working) >= min(2, len(nodes)) and not any(fault["outage"] for fault in faults) \
                    and spectra.flaw(offer["name"]) != "refuse":
                outcomes["saved" if offer["name"] in acked else "not saved"] += 1
        self.figures["owed_deposits"] = dict(outcomes)
        if outcomes["saved"] < FLOOR * outcomes.total() or not outcomes:
            yield "L2", None, f"too few deposits saved: {dict(outcomes)}"

    def signs_of_life(self, fault):
        """When each batch began that could show this fault to be over, and whether it did."""
        nodes = [self.history.nodes[name] for name in fault["down"] + fault["no_disk"]]
        labs, gateways = {node["lab"] for node in nodes} - {None}, [n for n in fault["down"] if "gateway" in n]
        for search in self.history["search"]:
            others = [other for other in self.faults(search["began"], search["got"]) if other is not fault]
            excused = {node for other in others for node in other["down"]}
            if search["deadline"] < 1 or search["gateway"] in excused or gateways and search["gateway"] not in gateways:
                continue
            coverage = search["body"]["coverage"] if search["status"] == 200 else None
            chosen = {lab: reason for lab, reason in (coverage or {}).get("missing", {}).items() if reason in CHOSEN}
            if any(chosen.get(lab) in ("excluded", "suspended") for lab in labs):
                continue
            yield search["began"], bool(coverage) and labs <= {*coverage["covered"], *chosen} and not (
                fault["outage"] and coverage.get("stale_members"))

    def recovery(self):
        times = {}
        for _, end, fault in self.spans:
            names = fault["down"] + fault["no_disk"]
            signs = sorted(sign for sign in self.signs_of_life(fault) if sign[0] >= end)
            back = next((began for began, is_over in signs if is_over), float("inf"))
            # It was seen to be out until the last batch that failed, which may be well before `back`.
            out = max((began for began, _ in signs if began < back), default=end) - end
            role = "+".join(sorted({self.history.nodes[name]["role"] for name in names}))
            times.setdefault(f"{role} {fault['kind']}", []).append(out)
            if out > GRACE:
                yield "L3", end, f"{fault['kind']} of {names[:3]} was still felt {out:.1f} s after its end"
        self.figures["recovery_s_median_max"] = {
            kind: [round(statistics.median(each), 1), round(max(each), 1)] for kind, each in sorted(times.items())}

    def scenes(self):
        """Each scene is judged alone, so that a long run cannot average it away."""
        for scene in self.history["scene"]:
            (start, end), kind = scene.get("span", (0, 0)), scene["kind"]
            owed = [search for search in self.history["search"]
                    if search["deadline"] >= 1 and start <= search["due"] and search["got"] <= end]
            answers = [search for search in owed if search["status"] == 200]
            missing = {pair for search in answers for pair in search["body"]["coverage"]["missing"].items()}
            if not scene["provoked"] or not missing >= scene.get("somewhere", {}).items() or end and not owed:
                yield "X1", scene["at"], f"{kind} did not provoke its case"
            outcomes = Counter(self.shortfall(search) or "good" for search in owed)
            if outcomes["good"] < FLOOR * len(owed):
                yield "L5", start, f"{kind}: too few good batches: {dict(outcomes)}"
            for lab, reason in sorted(missing):
                if reason in scene.get("never", {}).get(lab, ()):
                    yield "L5", start, f"{kind}: {lab} is missing as {reason}"
            waits = sum(search["got"] - search["sent"] > 0.9 * search["deadline"] for search in answers)
            if scene.get("without_waiting") and waits > (1 - FLOOR) * len(owed):
                yield "T4", start, f"{kind}: {waits} of {len(owed)} batches waited for labs long silent"
            facts = {key: scene[key] for key in scene.keys() - {"event", "at", "span", "never", "without_waiting"}}
            self.figures.setdefault("scenes", []).append({**facts, **outcomes})

    def healed(self):
        for death in self.history["death"]:
            yield "L4", death["at"], f"{death['node']} ended by itself"
        counts = Counter(lab for lab, _ in self.history.names)
        sweep = [search for search in self.history["search"] if search["name"].startswith("sweep")]
        if not sweep:
            yield "L4", None, "the record has no closing searches"
        for search in sweep:
            if search["status"] != 200 or search["body"]["status"] != "complete" \
                    or Counter(search["body"]["coverage"]["covered"]) != counts:
                said = search["body"]["coverage"] if search["status"] == 200 else search.get("body")
                yield "L4", search["began"], f"at rest, {search['gateway']} says {said}"

    def checks(self):
        return [self.batches, self.cut_answers, self.lookups, self.deposits, self.recovery, self.scenes, self.healed]
