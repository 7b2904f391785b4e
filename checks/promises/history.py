"""What a record says of deposits, removals and faults, arranged for the rules to ask."""
from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate

from . import cores, data
from .contexts import Contexts
from .oracle import Oracle
from .replacement_rules import Replacements
from .spans import FRESH, NEVER, RECOVERY
from .wire import events

STOPS = ("kill", "term", "pause", "power_cut", "freeze")
LIGHT = 0.3  # Up to this share of the limit, nothing may be refused or shed for want of CPU.


def merged(spans):
    """(start, end, members) of each chain of overlapping (start, end, member)."""
    chains = []
    for start, end, member in sorted(spans, key=lambda span: span[0]):
        if chains and start <= chains[-1][1]:
            chains[-1][1] = max(chains[-1][1], end)
            chains[-1][2].append(member)
        else:
            chains.append([start, end, [member]])
    return chains


class Timeline:
    """Called with a moment, it gives the numbers whose times are earlier."""

    def __init__(self, times):
        self.numbers, self.times = sorted(times, key=times.get), sorted(times.values())

    def __call__(self, moment):
        return self.numbers[:bisect_left(self.times, moment)]


class History:
    """All but the searches, which are too many to hold at once."""

    def __init__(self, folder):
        self.folder, self.events = folder, defaultdict(list)
        for path in sorted(folder.glob("log-*")):
            for event in events(path):
                self.events[event["event"]].append(event)
        data.has_unidentified = self.of("mesh")[0]["layout"].get("has_unidentified", False)
        data.has_replicates = self.of("mesh")[0]["layout"].get("has_replicates", False)
        self.index()
        self.oracle = Oracle(self.names)
        self.dates = {}  # What the first sighting of each deposit said.
        self.contexts = Contexts(self) if self.layout.get("has_contexts") else None

    def of(self, kind):
        return self.events.get(kind, [])

    def index(self):
        self.layout, self.zero = self.of("mesh")[0]["layout"], self.of("mesh")[0]["at"]
        self.labs, self.roles = {lab: set(about["nodes"]) for lab, about in self.layout["labs"].items()}, self.layout["roles"]
        self.replicas = {name for name, role in self.roles.items() if role == "directory"}
        self.minority, self.first_sent = len(self.replicas) // 2, {}
        self.by_second = defaultdict(list)
        for fault in self.of("fault"):
            for second in range(int(fault["start"]), int(fault["end"]) + 1):
                self.by_second[second].append(fault)
        for each in sorted(self.of("deposit"), key=lambda each: -each["began"]):
            self.first_sent[each["name"]] = each["began"]
        self.receipts = sorted((each for each in self.of("deposit") if each["status"] in (200, 201)), key=lambda each: each["got"])
        self.digests = {each["body"]["digest"]: each["name"] for each in self.receipts}
        self.claims = {}  # (lab, number, name): when it was first said, and by what
        for each in self.receipts:
            self.claims.setdefault((each["lab"], each["body"]["deposit"], each["name"]), (each["got"], "receipt"))
        for listing in sorted(self.of("listing"), key=lambda each: not each["final"]):
            for row in listing["body"]["deposits"] if listing["status"] == 200 else []:
                name = self.digests.get(row["digest"], row.get("name"))
                if name in self.first_sent:
                    self.digests[row["digest"]] = name
                    self.claims.setdefault((listing["lab"], row["deposit"], name), (listing["got"], "final list" if listing["final"] else "list"))
        self.replacements = Replacements(self)
        self.claims.update({claim: (self.first_sent[claim[2]], "size") for claim in list(self.replacements.nameless())})
        self.names = {(lab, number): name for lab, number, name in reversed(self.claims)}
        self.number_of = {name: number for (_, number), name in self.names.items()}
        self.acked, self.sent_by = {}, {}
        for lab in self.labs:
            ours = [each for each in self.receipts if each["lab"] == lab]
            self.acked[lab] = [each["got"] for each in ours], [0, *accumulate((each["body"]["deposit"] for each in ours), max)]
            count = max(number for of, number in self.names if of == lab)
            self.sent_by[lab] = [0, *accumulate((self.first_sent.get(self.names.get((lab, number)), NEVER) for number in range(1, count + 1)), max)]
        self.removal_sent, self.removed = defaultdict(dict), defaultdict(dict)
        for each in sorted(self.of("retirement") + [each for each in self.of("withdrawal") if each["why"] == "withdraw"], key=lambda each: each["began"]):
            self.removal_sent[each["lab"]].setdefault(each["number"], each["began"])
            if each.get("done") or each.get("status") in (200, 204):
                self.removed[each["lab"]].setdefault(each["number"], each["got"])
        for (lab, number), *times in self.replacements.removals():
            for earliest, at in zip((self.removal_sent[lab], self.removed[lab]), times):
                if at < earliest.get(number, NEVER):
                    earliest[number] = at
        self.removed_before, self.removal_sent_before = ({lab: Timeline(times[lab]) for lab in self.labs} for times in (self.removed, self.removal_sent))
        self.policies = defaultdict(list)
        for each in self.of("policy"):
            self.policies[each["lab"], each["researcher"]].append(each)
        self.loads = [each["at"] for each in self.of("load")]
        self.leaving = {each["lab"]: each["began"] for each in reversed(self.of("departure"))}
        self.left = {each["lab"]: each["got"] for each in self.of("departure") if each["status"] in (200, 204)}
        self.find_outages()
        self.find_unconfirmed()

    def well_again(self, node, since):
        """When /healthz next gave 200, looking from half a second after `since`."""
        said = [each for each in self.of("health") if each["node"] == node]
        now = bisect_right([each["at"] for each in said], since + 0.5)
        return since if not now or said[now - 1]["status"] == 200 else next((each["at"] for each in said[now:] if each["status"] == 200), since + 60)

    def find_outages(self):
        """A replica counts as down until its /healthz gives 200. The directory may lack a majority while more than a minority are down."""
        self.troubles = merged((fault["start"], self.well_again(node, fault["end"]) + 1, (node, fault))
                               for fault in self.of("fault") for node in self.replicas & set(fault["nodes"]))
        self.outages = [(start, end) for start, end, hit in self.troubles if len({node for node, _ in hit}) > self.minority]
        self.no_majority = [fault["firm"] for fault in self.of("fault") if fault["firm"] and len(self.replicas & set(fault["nodes"])) > self.minority
                            and fault["kind"] in (*STOPS, "restore", "cut")]
        # Around an outage, a lab can vouch if one node of one or two, or two of three, had no fault. A lone node need only not restart.
        self.unsure = {}
        for lab, nodes in self.labs.items():
            for gateway in self.layout["gateways"]:
                blind = [(fault["start"], fault["end"]) for fault in self.of("fault") if gateway in fault["nodes"] and fault["kind"] in ("blind", "split")]
                spans = [(start, end + RECOVERY, "outage") for start, end in self.outages + blind]
                spans += [(fault["start"], fault["end"] + RECOVERY, fault) for fault in self.of("fault") if nodes & set(fault["nodes"])
                          and (len(nodes) > 1 or fault.get("restarts"))]
                self.unsure[lab, gateway] = [(start, end) for start, end, parts in merged(spans) if "outage" in parts
                                             and len(nodes - {node for part in parts if part != "outage" for node in part["nodes"]}) < max(1, len(nodes) - 1)]

    def is_alone(self, lab, node, start, end):
        """Whether the node has peers, and surely reached none of them from `start` to `end`."""
        firm = [fault for fault in self.faults(start, start) if fault["firm"] and fault["firm"][0] < start and end < fault["firm"][1]]
        is_lost = lambda peer: any(fault["kind"] in STOPS and peer in fault["nodes"] or (node, peer) in fault.get("peer_links", ()) for fault in firm)
        return len(self.labs[lab]) > 1 and all(map(is_lost, self.labs[lab] - {node}))

    def find_unconfirmed(self):
        """Withdrawals that a sound node refused only for want of a peer. They take effect all the same, until the directory next has a fault.

        That is not owed if a replacement may stand in the way."""
        self.unconfirmed = defaultdict(dict)
        for each in self.of("withdrawal"):
            lab, node, got = each["lab"], each["node"], each["got"]
            if each["status"] == 503 and each["why"] == "withdraw" and (lab, each["number"]) not in self.replacements.rivals and self.is_alone(lab, node, each["began"], got):
                since = min(fault["start"] for fault in self.faults(got, got) if self.labs[lab] & set(fault["nodes"])) - RECOVERY
                if not any(node in fault["nodes"] for fault in self.faults(since, got + FRESH)):
                    self.unconfirmed[lab].setdefault(each["number"], (got, min((start for start, end, _ in self.troubles if since < end), default=NEVER)))

    def faults(self, start, end):
        found = {id(fault): fault for second in range(int(start), int(end) + 1) for fault in self.by_second.get(second, ())}
        return [fault for fault in found.values() if fault["start"] <= end and start <= fault["end"]]

    def in_outage(self, start, end):
        return any(begin <= end and start <= finish for begin, finish in self.outages)

    def calm_at(self, at):
        """The end of the episode in whose calm this is, from 5 s after its last fault."""
        return next((each["end"] for each in self.of("episode") if each["end"] + RECOVERY < at < each["at"] - 1), None)

    def is_light(self, start, end):
        return all(each["share"] <= LIGHT and not each["pressed"]
                   for each in self.of("load")[max(0, bisect_right(self.loads, start - RECOVERY) - 1):bisect_right(self.loads, end)])

    def only_disks(self, lab, start, end):
        """The lab's faults, if they and all that led up to them only made its memory full, or its disks full, slow or failing. Searches must go on."""
        spans = [(fault["start"], fault["end"] + RECOVERY, fault) for fault in self.faults(start - 90, end) if self.labs[lab] & set(fault["nodes"])]
        since, _, chain = merged(spans)[-1]
        return all(fault["kind"] in ("full", "full_memory", "slow_disk", "failing_disk", "failing_unlink") for fault in chain) and not self.in_outage(since - RECOVERY, end) and chain

    def permissions(self, lab, researcher, start, end):
        """Every permission that may have been in force at some moment from `start` to `end`."""
        possible = {"trusted"}
        for change in self.policies.get((lab, researcher), ()):
            if change["began"] > end:
                break
            if change["status"] == 412:
                continue  # It has changed nothing.
            if change["status"] == 200 and change["got"] < start:
                possible = set()
            elif change["status"] == 202 and change["permission"] == "blocked" and change["got"] + RECOVERY < start and not any(
                    self.labs[lab] & set(fault["nodes"]) for fault in self.faults(start - RECOVERY, end)):
                possible = set()  # The nodes have been in touch since, and nothing is stricter.
            possible.add(change["permission"])
        return possible

    def describe(self, at):
        late = max((each["late"] for each in self.of("woke_late") if each["at"] - each["late"] - 0.2 <= at <= each["at"] + 0.2), default=0)
        episode = next((f"{each['name']} at {each['share']:.0%}" for each in reversed(self.of("episode")) if each["start"] <= at), "warm-up")
        faults = [f"{fault['kind']} {','.join(fault['nodes'][:4])}{'...' * (len(fault['nodes']) > 4)} {fault['start'] - self.zero:.1f}-{fault['end'] - self.zero:.1f}"
                  for fault in sorted(self.faults(at - 8, at), key=lambda fault: fault["start"])]
        return f"[{episode}; a sleeper woke {late * 1000:.0f} ms late; cores: {cores.use(self, at - 3, at + 1)}; {'; '.join(faults)}]"
