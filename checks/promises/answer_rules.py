"""The rules for searches and look-ups."""
from bisect import bisect_right
from itertools import filterfalse

from . import contexts, data, omitted, policy_lag, replacement_rules, sequences, sightings, upgrade_rules
from .lab_rules import is_problem
from .spans import FRESH, NEVER, RECOVERY, VIEW

STALL_NOTICE = 1.5  # Half a second is promised, from when a lab is first asked.
HEALING = 15  # A lab whose region is lost is covered again so soon.
HANDSHAKE = 0.1  # What a gateway takes beyond this to answer the first bytes of TLS counts against the deadline.
FROZEN = "a request that a gateway held when it was frozen with its clocks was answered late"
STOOD_STILL = "an answer was late by less than the machine stood still just then"
REASONS = {"stalled", "unreachable", "deadline", "overloaded", "behind", "damaged", "unproven", "invalid", "declined", "excluded", "suspended", "outdated"}


def sigterm_that_met(h, ask, own):
    """Among the gateway's `own` faults, the SIGTERM of the process that the request had reached."""
    first = min((fault for fault in own if fault.get("restarts")), key=lambda fault: fault["start"], default=None)
    if first and first["kind"] == "term":
        # Beside another fault, such as a pause, the client may have run out of patience or never have ended its handshake.
        is_in_handshake = h.layout["gateways"][ask["gateway"]].startswith("https") and not ask["reused"] and "handshake" not in ask
        was_waiting = ask.get("sent", NEVER) < first["start"] and ask["error"] != "silent" and not is_in_handshake
        return first if was_waiting or own == [first] and ask.get("sent", ask["began"]) + 0.2 < first["start"] else None


def bears_a_kills_stamp(h, ask):
    """Linux gives bytes that the client has not read yet the stamp of the connection's end. So when they came is unknown."""
    return any(fault["kind"] in ("kill", "power_cut") and ask["gateway"] in fault["nodes"] and fault["firm"] and ask["got"] < fault["firm"][0]
               for fault in h.faults(ask["got"], ask["got"]))


def stood_still(h, due, got):
    """No timer helps a gateway whose core is taken inside its one system call. That shows as a sleeper who woke late on that core, from before the answer was due until it came."""
    return any(each["at"] - each["late"] - 0.01 <= due and got <= each["at"] + 0.01 and got - due < each["late"] for each in h.of("woke_late"))


def on_time(h, ask):
    sent, got, deadline, gateway = ask.get("sent", ask["began"]), ask["got"], ask["deadline_ms"] / 1000, ask["gateway"]
    held = max(0, ask.get("handshake", 0) - HANDSHAKE)
    is_late = ask["status"] == 200 and got > sent - held + deadline and not ask.get("reader") and not bears_a_kills_stamp(h, ask) and not ask.get("bears_the_ends_stamp")
    state = is_late and "a gateway that was " + "/".join(sorted({fault["kind"] for fault in h.faults(sent - held, got) if gateway in fault["nodes"]}) or ["left alone"])
    frozen = sum(min(fault["end"], got) - max(fault["start"], sent - held) for fault in h.faults(sent - held, got)
                 if fault["kind"] == "freeze" and gateway in fault["nodes"] and ask["began"] < fault["firm"][0]) if is_late else 0
    if is_late and got - frozen <= sent - held + deadline:
        yield "TIM-1", FROZEN, got, f"after {got - sent + held:.2f} s of {deadline}, of which its clocks missed {frozen:.2f} s"
    elif is_late and stood_still(h, sent - held + deadline, got):
        yield "TIM-1", STOOD_STILL, got, f"{(got - sent + held - deadline) * 1000:.1f} ms after a deadline of {ask['deadline_ms']} ms, from {state}"
    elif is_late and got <= sent + deadline:
        yield "TIM-1", f"a late answer after a slow handshake with {state}", got, f"{held:.2f} s in the handshake, and {got - sent:.2f} s more of {deadline}"
    elif is_late:
        yield "TIM-1", f"a late answer from {state}", got, (f"{(got - sent - deadline) * 1000:.1f} ms after a deadline of {ask['deadline_ms']} ms; {ask['length']} bytes, of which "
                                                           f"the first came at {(ask['first'] - sent) * 1000:.1f} ms; sending took {(sent - ask['wrote']) * 1000:.1f} ms")
    if ask["status"] != 200:
        own = [fault for fault in h.faults(ask["began"] - 1, got) if gateway in fault["nodes"]]
        # One that was paused just after its start may not have opened its port yet.
        stops = [fault["start"] - 1 for fault in own if fault["kind"] in ("pause", "stutter", "throttle", "freeze")]
        since = min([ask["began"] - 4] + stops) if ask.get("error") == "ConnectionRefusedError" else ask["began"] - 1
        is_dropped = ask["status"] is None and not (ask.get("reader") and ask["received"] and ask["error"] != "silent")
        if is_dropped and not any(fault.get("restarts") and gateway in fault["nodes"] for fault in h.faults(since, got)):
            yield "TIM-2", f"neither answered nor refused: {ask['error']}", got, (f"after {got - sent:.3f} s of {deadline}, with {ask['received']} bytes of {ask.get('length')}; "
                                                                                 f"the gateway was {[fault['kind'] for fault in own] or 'left alone'}")
        elif is_dropped and (term := sigterm_that_met(h, ask, own)):
            yield "OPS-2", "a gateway dropped a request at SIGTERM", got, f"{ask['error']} {got - term['start']:.2f} s after the signal, and {got - sent:.2f} s into a deadline of {deadline}"
        elif ask["status"] and (ask["status"] not in (429, 503, ask.get("expected")) or not is_problem(ask)):
            yield "TIM-3", f"{ask['status']} for a search", got, str(ask["body"])
        elif ask["status"] and not own and got > sent + deadline + 1 and not ask.get("reader"):
            yield "TIM-2", "a refusal came over a second after the deadline", got, f"after {got - sent:.2f} s of {deadline}: {ask['body']['detail']}"
        elif ask["status"] and ask["stream"] in ("main", "witness", "sweep") and h.is_light(sent, got):
            near = h.faults(sent - RECOVERY, got)
            if all(h.roles[node] == "lab" for fault in near for node in fault["nodes"]) and not h.in_outage(sent - RECOVERY, got):
                yield "LIV-7" if near else "LIV-8", "a refusal under a light load", got, f"{ask['status']} {ask['body']['detail']}"
    elif ask["kind"] == "bad":
        yield "TIM-3", "bad input was answered", got, str(ask["scope"])


def coverage(h, ask):
    began, got, scope, about = ask["began"], ask["got"], ask["scope"], ask["body"]["coverage"]
    covered, missing, retired, is_stale = about["covered"], about["missing"], about.get("retired", {}), about.get("stale_members", False)
    members = [lab for lab in h.labs if lab in covered or lab in missing or got < h.leaving.get(lab, NEVER)]
    for lab in members:
        if h.left.get(lab, NEVER) + FRESH < began and (lab in covered or not is_stale):
            yield "REM-7", f"a lab that has left was {missing.get(lab, 'covered')}", got, f"{lab}, {began - h.left[lab]:.1f} s after it left; stale_members {is_stale}"
    if sorted([*covered, *missing]) != sorted(members) or not REASONS.issuperset(missing.values()):
        yield "COV-1", "the labs are not listed exactly", got, str(about)
    if ask["body"]["status"] != ("partial" if missing or is_stale else "complete"):
        yield "COV-2", "the wrong status", got, f"{ask['body']['status']} with {missing}"
    if not is_stale and any(start + VIEW < began and got < end for start, end in h.no_majority + [
            fault["firm"] for fault in h.faults(began, began) if fault["kind"] in ("blind", "cut", "split") and ask["gateway"] in fault["nodes"]]):
        yield "FRE-2", "an old view passed for fresh", got, ask["body"]["status"]
    for lab in members:
        is_out = lab not in scope.get("labs", [lab]) or lab in scope.get("exclude_labs", ()) or lab not in scope.get("as_of", [lab])
        if is_out != (missing.get(lab) == "excluded") and missing.get(lab) != "suspended":
            yield "COV-4", "excluded wrongly", got, f"{lab}: {missing.get(lab, 'covered')} with {scope}"
    for lab, count in covered.items():
        if "as_of" in scope:
            if count != scope["as_of"].get(lab):
                yield "EXA-4", "another count than was asked", got, f"{lab} at {count}, not {scope['as_of'].get(lab)}"
        elif count < (owed := h.acked[lab][1][bisect_right(h.acked[lab][0], began - FRESH)]):
            yield "FRE-1", "a stale answer", got, f"{lab} is covered to {count}, but {owed} had a receipt 10 s before; stale_members {is_stale}"
        if count >= len(h.sent_by[lab]) or h.sent_by[lab][count] > got:
            yield "SAV-4", "an answer counted a number that later meant another file, or none", got, f"{lab} is covered to {count}"
        if lab in omitted.unknown(about):
            continue
        listed = set(retired.get(lab, ()))
        if back := [number for number in filterfalse(listed.__contains__, h.removed_before[lab](began - FRESH)) if scope.get("after", {}).get(lab, 0) < number <= count]:
            yield "REM-2", "a removed deposit was searched", got, f"{lab}'s {back[:9]}, removed {began - h.removed[lab][back[0]]:.1f} s before; stale_members {is_stale}"
        if not is_stale and (back := [number for number, (since, until) in h.unconfirmed[lab].items()
                                      if since + FRESH < began and got < until and number not in listed and scope.get("after", {}).get(lab, 0) < number <= count]):
            yield "REM-2", "a withdrawal that lacked only a second node had no effect", got, f"{lab}'s {back[:9]}"
        if wrong := sorted(listed.difference(h.removal_sent_before[lab](got))):
            yield "COV-3", "a sound deposit was called retired", got, f"{lab}'s {wrong[:9]}"
    suspended = set()
    for order, undoing in zip(h.of("suspension")[::2], h.of("suspension")[1::2]):
        suspended |= {order["lab"]} if order["began"] < got and began < undoing["got"] + FRESH else set()
        if order["done"] and order["got"] + FRESH < began and got < undoing["began"] and order["lab"] in covered and not is_stale:
            yield "REM-9", "a suspended lab was covered", got, order["lab"]
    for lab, reason in missing.items():
        if reason == "invalid" or reason == "suspended" and lab not in suspended and not is_stale or reason == "damaged" and (len(h.labs[lab]) > 1 or not any(
                fault.get("disk") and h.labs[lab] & set(fault["nodes"]) for fault in h.faults(began - RECOVERY, got))):
            yield "COV-5", f"a sound lab was called {reason}", got, lab


def policy(h, ask):
    body, got = ask["body"], ask["got"]
    is_standard = ask["kind"] == "lookup" or data.OPTIONS[ask["options"]][2]
    permitted = {"trusted", "standard"} if is_standard else {"trusted"}
    for lab in h.labs if ask["stream"] in ("watched", "in_context", "sequences", "sightings") else [lab for lab, reason in body["coverage"]["missing"].items() if reason == "declined"]:
        possible = h.permissions(lab, ask["researcher"], ask["began"], got)
        if body["coverage"]["missing"].get(lab) == "declined" and possible <= permitted:
            yield "ACC-4", "a lab declined what it allows", got, f"{lab}, to researcher {ask['researcher']}, who is {possible}"
        if lab in body["coverage"]["covered"] and not possible & permitted:
            if any(hit["lab"] == lab for hit in contexts.rows_of(body) + contexts.hits_of(body)):
                yield "ACC-1", "a lab answered what it forbids", got, f"{lab}, to researcher {ask['researcher']}, who is {possible}"
            elif h.permissions(lab, ask["researcher"], ask["began"] - FRESH, got) == {"blocked"}:
                yield "ACC-6", "a lab was covered for one whom it has blocked for 10 s", got, f"{lab}, to researcher {ask['researcher']}"


def exact(h, ask):
    body = ask["body"]
    after = dict.fromkeys(h.labs, ask["scope"]["from_deposit"] - 1) if "from_deposit" in ask["scope"] else ask["scope"].get("after", {})
    live = h.oracle.searched(body["coverage"]["covered"], body["coverage"].get("retired", {}), after)
    yield from replacement_rules.one_reading(h, ask, live, after)
    is_filtered = "where" in ask["scope"]
    if "sequences" in ask:
        yield from sequences.counts(h, ask, live)
    elif ask["kind"] == "lookup" and is_filtered:
        yield from contexts.counts(h, ask, live)
    elif ask["kind"] == "lookup":
        given, right = [(each["lab"], each["spectra"]) for each in body["labs"]], h.oracle.holders(ask["peptide"], live)
        if given != right:
            yield "EXA-6", "a wrong count", ask["got"], f"{ask['peptide']}: {given}, not {right}"
    elif [result["id"] for result in body["results"]] != [str(which) for which in ask["which"]]:
        yield "EXA-3", "the results are not those of the spectra", ask["got"], ""
    elif ask["kind"] == "sightings":
        yield from sightings.exact(h, ask, live)
    else:
        bounds = is_filtered and h.contexts.matching(ask)
        for which, result in zip(ask["which"], body["results"]):
            right = h.oracle.top(which, ask["options"], live & h.contexts.chosen(*bounds, result["hits"]) if is_filtered else live)
            given = [(hit["score"], hit["lab"], hit["deposit"], hit["index"], hit["peptide"], hit["charge"], hit["matched_peaks"], hit["precursor_mz"]) for hit in result["hits"]]
            if given != right:
                rank, pair = next((rank, pair) for rank, pair in enumerate(zip(given + [None], right + [None])) if pair[0] != pair[1])
                lab = (pair[1] or pair[0])[1]
                yield "CON-1" if is_filtered else "EXA-1", "wrong hits", ask["got"], (
                    f"query {which} ({ask['options']}, {list(ask['scope'])}) rank {rank} is {pair[0]}, not {pair[1]}; "
                    f"{lab} is covered to {body['coverage']['covered'].get(lab)}")
                break


def owed(h, ask, tally):
    """A lab is healthy unless faults touched all its nodes in the batch or the 5 s before."""
    sent, got, deadline, gateway = ask.get("sent", ask["began"]), ask["got"], ask["deadline_ms"] / 1000, ask["gateway"]
    missing = {lab: reason for lab, reason in ask["body"]["coverage"]["missing"].items() if reason not in ("excluded", "declined", "suspended", "outdated") and got < h.leaving.get(lab, NEVER)}
    if ask["stream"] == "sweep" and missing:
        yield "LIV-6", "an answer at rest is partial", got, str(missing)
    near = h.faults(sent - RECOVERY, got) if missing else []
    if not missing or deadline < 1 or any(gateway in fault["nodes"] and fault["kind"] != "blind" for fault in near):
        return
    lost_regions = [fault for fault in near if "strands" in fault]
    hit = {node for fault in near if fault not in lost_regions for node in fault["nodes"]}
    aggregators = [node for node in hit if h.roles[node] == "aggregator"]
    is_ordinary = ask["kind"] != "lookup" and ask["options"] not in data.COSTLY
    if len(aggregators) > 1:
        return
    is_restored = any(fault["kind"] == "restore" and fault["firm"][1] < got for fault in near)
    is_view_old = gateway in hit or h.in_outage(sent - RECOVERY, got)
    for lab, reason in missing.items():
        if any(lab in fault["strands"] and sent < fault["start"] + HEALING for fault in lost_regions):
            tally["labs missing while the tree heals"] += 1
        elif "from_deposit" in ask["scope"] and set() < h.labs[lab] - upgrade_rules.laggards(h) <= hit:
            tally["labs whose only new nodes had faults"] += 1
        elif "where" in ask["scope"] and reason in ("behind", "unproven") and len(h.labs[lab] & hit) >= min(2, len(h.labs[lab])):
            tally["labs unsure of their contexts"] += 1  # It has just started, or it is one of three and can ask no peer.
        elif h.labs[lab] <= hit and reason not in ("deadline", "overloaded") and (sick := h.only_disks(lab, sent, got)):
            yield "MEM-1" if sick[0]["kind"] == "full_memory" else "SAV-2", f"a running lab with a {sick[0]['kind']} fault was {reason}", got, f"{lab} (of {len(h.labs[lab])} nodes), {sent - sick[0]['start']:.1f} s into it"
        elif h.labs[lab] <= hit:
            pause = next((fault for fault in near if fault["kind"] == "pause" and h.labs[lab] <= set(fault["nodes"])
                          and fault["firm"][0] + STALL_NOTICE < sent and got < fault["firm"][1]), None)
            is_busy = any(why == "deadline" and not h.labs[other] & hit for other, why in missing.items())  # It waited as long for a running lab.
            if pause and not aggregators and not is_busy and not ask.get("reader") and reason in ("deadline", "overloaded") and got - sent > 0.85 * deadline and (reason == "deadline" or deadline > 2):
                was_slow = any(fault["kind"] in ("throttle", "stutter", "slow_link") and h.labs[lab] & set(fault["nodes"]) for fault in h.faults(pause["start"] - 5, pause["start"]))
                yield "TIM-5", f"{'an ordinary' if is_ordinary else 'a costly'} batch waited out its deadline for a paused lab" + " that had been slow" * was_slow, got, (
                    f"{lab} is {reason} after {got - sent:.2f} s of {deadline}, in a batch sent {sent - pause['start']:.1f} s into its pause")
        elif reason == "behind" and is_view_old and ask.get("counted_by") != gateway and (
                ask["scope"].get("as_of", {}).get(lab, 0) > h.acked[lab][1][bisect_right(h.acked[lab][0], sent - VIEW)]):
            tally["as_of counts not yet heard of"] += 1  # Without the directory, "its pins are right when the view expires".
        elif reason in ("unproven", "behind") and is_restored:
            tally["labs missing after a restore"] += 1  # "A restore may make answers partial" while the labs put their records back.
        elif h.labs[lab] & hit and all(policy_lag.may_lack(h, node, sent, got) for node in h.labs[lab] - hit):
            tally["labs whose sound nodes lacked a change of policy"] += 1  # Those are `behind`, but a node with a fault may give the reason.
        elif not any(start <= got and sent <= end for start, end in h.unsure[lab, gateway]):
            is_early = reason == "deadline" and got - ask["began"] < deadline / 2  # No want of CPU makes time run out so soon.
            if reason in ("deadline", "overloaded") and not is_early and not (is_ordinary and h.is_light(sent, got)):
                tally["healthy labs missing for want of CPU"] += 1
                continue
            regional = lost_regions and ("LIV-12" if lost_regions[0]["strands"] else "LIV-13")
            promise = regional if regional else "FRE-3" if is_view_old else "LIV-3" if h.labs[lab] & hit else "LIV-2" if aggregators else "LIV-1"
            last = max((fault["end"] for fault in h.faults(sent - 60, got) if h.labs[lab] & set(fault["nodes"])), default=sent - 60)
            yield promise, f"a healthy lab was {reason}" + " with half of the time left" * is_early, got, f"{lab} (of {len(h.labs[lab])} nodes), " + (
                f"{sent - last:.1f} s after its last fault" if last < sent else f"while only {sorted(h.labs[lab] & hit)} had faults") + f"; the batch took {got - sent:.2f} s"


def contents(h, ask):
    for check in (coverage, omitted.rules, policy, *[exact] * (not omitted.unknown(ask["body"]["coverage"])), contexts.shown):
        yield from check(h, ask)


def check_search(h, ask, tally):
    if ask["stream"] == "run":  # The command has made it of any number of answers, whose times we do not see.
        yield from contents(h, ask)
        return
    yield from on_time(h, ask)
    yield from upgrade_rules.new_option(h, ask, tally)
    yield from upgrade_rules.warming_up(h, ask)
    upgrade_rules.count_good(h, ask, tally)
    if ask["status"] == 200 and ask["kind"] != "bad":
        yield from contents(h, ask)
        yield from owed(h, ask, tally)
