"""The rules for revocations, departures and erasing, and for what only a staged episode shows."""
from . import data
from .contexts import TAG
from .history import FRESH, NEVER, merged
from .inspector import MARKER_LETTERS

ERASING, UNDISTURBED = 30, 20  # Nodes "begin after 9 s, and a small lab is done a moment later".
MOST_GROWTH_MB = 400  # A lab's whole share of the directory is less.


def forgetful_spells(h, revocation):
    """From a restore to before the revocation, until the directory has had a majority for 10 s, in which to be told of it."""
    restores = [fault for fault in h.of("fault") if fault["kind"] == "restore" and fault["taken"] < revocation["got"] + FRESH and revocation["began"] < fault["end"]]
    return [(fault["start"], end) for start, end, _ in merged((start, end + FRESH, None) for start, end in h.outages) for fault in restores if start <= fault["start"] <= end]


def must_know(h, node, revocation, trial):
    """A node is excused only if it was cut off from the directory ever since the revocation, or since its disk last went back."""
    began, got, forgetful = trial["began"], trial["at"], forgetful_spells(h, revocation)
    overlaps = lambda spans, since: any(start <= got and since <= end for start, end in spans)
    if node == "directory" or node in h.replicas:  # A majority took part in the call.
        return True
    own = [fault for fault in h.faults(revocation["got"], got) if node in fault["nodes"]]
    if not overlaps(h.outages + forgetful + [(fault["start"], fault["end"]) for fault in own if fault["kind"] not in ("kill", "term", "crash_loop")], began - FRESH):
        return True  # A node that starts can ask before it serves.
    since = max([revocation["got"]] + [fault["start"] for fault in own if fault.get("disk")])
    for start, end, _ in merged((*span, None) for span in h.outages + forgetful + [(fault["start"], fault["end"]) for fault in own] + [(began, NEVER)]):
        if since + FRESH <= start <= began:
            return True
        since = max(since, end)
    return False


def late_successes(h):
    """(trial, revocation, whether the node must have known) for each use of a key over 10 s after it was revoked."""
    revoked = {each["key"]: each for each in h.of("revocation") if each["done"]}
    for trial in h.of("trial"):
        if trial["worked"] and (revocation := revoked.get(trial["key"])) and trial["began"] > revocation["got"] + FRESH:
            yield trial, revocation, must_know(h, trial["node"], revocation, trial)


def revocations(h):
    for trial, revocation, is_breach in late_successes(h):
        if is_breach:
            is_restored = any(start <= trial["at"] and trial["began"] <= end for start, end in forgetful_spells(h, revocation))
            yield "REM-8", f"a revoked {revocation['kind']} worked at a {h.roles.get(trial['node'], 'directory')}" + " just after a restore" * is_restored, trial["at"], (
                f"{trial['key']} at {trial['node']}, {trial['began'] - revocation['got']:.1f} s after it was revoked")


def confirmations(h):
    """A removal is confirmed only once a second node has it, whatever the reason that none can be reached."""
    for each in h.of("withdrawal") + h.of("departure"):
        is_departure = each["event"] == "departure"
        since = h.leaving[each["lab"]] if is_departure else h.removal_sent[each["lab"]].get(each["number"], 0)
        if each["status"] in (200, 204) and h.is_alone(each["lab"], each["node"], since, each["got"]):
            yield "REM-7" if is_departure else "REM-1", f"one node alone confirmed a {each['event']}", each["got"], f"{each['node']} {each.get('name', '')}"
        if is_departure and each["status"] not in (200, 204, 503, None):
            yield "REM-7", f"{each['status']} for a departure", each["got"], f"{each['node']}: {each['body']}"


def erasing(h):
    """A replaced deposit is erased like a withdrawn one, but for a context that it has handed on."""
    withdrawn, digests = {lab: [] for lab in h.labs}, {name: digest for digest, name in h.digests.items()}
    for each in h.of("withdrawal"):
        if each["status"] in (200, 204):
            withdrawn[each["lab"]].append(each)
    for name, got in h.replacements.confirmed.items():
        lab, number = h.replacements.old[name]
        withdrawn[lab].append({"name": h.names[lab, number], "number": number, "digest": digests[h.names[lab, number]], "got": got})
    handed_on = {context.get("dataset") for name, (lab, _) in h.replacements.old.items() if h.contexts
                 for context in h.contexts.first.get((lab, h.number_of.get(name)), ())}
    handed_on = {tag.decode() for dataset in handed_on - {None} for tag in TAG.findall(dataset.encode())}
    for look in h.of("inspection"):
        node, since = look["node"], look["began"] - UNDISTURBED
        if h.in_outage(since, look["at"]) or any(node in fault["nodes"] and fault["kind"] != "failing_unlink" for fault in h.faults(since, look["at"])):
            continue
        due = [each for lab, nodes in h.labs.items() if node in nodes for each in withdrawn[lab] if each["got"] < look["began"] - ERASING]
        tags = set(look.get("contexts", ())) - handed_on
        if kept := [each["number"] for each in due if data.marker(each["name"])[1][:MARKER_LETTERS] in tags]:
            yield "CON-4", "a healthy node keeps a withdrawn deposit's context", look["at"], f"{node} holds those of {kept[:9]}"
        for where, kept in (("log", [each for each in due if each["digest"] in look["files"]]),
                            ("index", [each for each in due if data.marker(each["name"])[1][:MARKER_LETTERS] in look["markers"]])):
            if kept:
                yield "REM-4", f"a healthy node keeps a withdrawn deposit in its {where}", look["at"], (
                    f"{node} holds {[each['number'] for each in kept[:9]]}, the first {look['began'] - kept[0]['got']:.0f} s after its withdrawal")


def staged(h):
    for each in h.of("second_process"):
        if each["serves"]:
            yield "SAV-2", "two nodes serve from one folder", each["at"], each["node"]
    for each in h.of("memory"):
        for node, grown in each["grown_mb"].items():
            if grown > MOST_GROWTH_MB:
                yield "SEC-5", f"one lab filled the memory of a node ({h.roles[node]})", each["at"], f"{node} grew by {grown} MB"


def gaps(h):
    """What these rules need, and did not get."""
    revoked = {each["key"]: each for each in h.of("revocation")}
    yield from (f"{key} could not be revoked" for key, each in revoked.items() if not each["done"])
    worked = {(trial["key"], trial["node"]) for trial in h.of("trial") if trial["worked"]}
    yield from (f"{key} never worked at {node}" for key, node in sorted({(trial["key"], trial["node"]) for trial in h.of("trial")} - worked))
    yield from (f"{key} was not tried after it was revoked" for key, each in revoked.items() if not any(
        trial["key"] == key and trial["began"] > each["got"] + FRESH for trial in h.of("trial")))
    yield from (f"the inspector saw no {what}" for what in ("files", "markers") if not any(look[what] for look in h.of("inspection")))
    yield from ("the hostile lab was never let in" for each in h.of("memory") if not each["links"])
