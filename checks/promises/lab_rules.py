"""The rules for deposits, withdrawals and nodes."""
from . import data
from .history import NEVER, RECOVERY, STOPS

DIRECTORY_RECOVERY = 10  # "Recovery takes seconds." This and the next are our reading of the documents' words.
DEPOSIT_WAIT = 10  # "Deposits may wait a few seconds for a new leader."
STRICTEST_FIRST = ["blocked", None, "standard", "trusted"]  # None removes the entry.


def is_problem(reply):
    return (reply.get("type") or "").startswith("application/problem+json") and isinstance(reply["body"], dict) and bool(reply["body"].get("detail")) \
        and (reply["status"] not in (429, 503) or bool(reply.get("retry_after")))


def numbers(h):
    seen = {}
    for (lab, number, name), (at, source) in h.claims.items():
        if h.names[lab, number] != name:
            yield "SAV-4", f"a {source} gave a number to a second file", at, f"{lab} deposit {number} is both {name} and {h.names[lab, number]}"
        if seen.setdefault((lab, name), number) != number:
            yield "SAV-5", f"a {source} gave a file a second number", at, f"{name} is both {number} and {seen[lab, name]}"
        if data.flaw(name) == "refuse":
            yield "SAV-6", "a faulty file was kept", at, name


def receipts(h):
    first = {}
    for each in h.receipts:
        lab, name, at = each["lab"], each["name"], each["got"]
        if (each["body"]["lab"], each["body"]["spectra"], each["body"].get("unidentified", 0)) != (lab, data.spectra(name), len(data.unidentified(name))):
            yield "SAV-6", "a receipt has the wrong count", at, f"{name}: {each['body']}"
        if first.setdefault(name, at) < each["began"] and each["status"] == 201 and len(h.labs[lab]) > 1:
            yield "SAV-5", "201 for a file that had a receipt", at, f"{name} at {each['node']}"
        if any(start < h.first_sent[name] and at < end for start, end in h.no_majority):
            yield "SAV-3", "a receipt without a majority", at, name
        out = {node for fault in h.faults(at, at) if fault["kind"] in (*STOPS, "full") and fault["firm"]
               and fault["firm"][0] < h.first_sent[name] and at < fault["firm"][1] for node in fault["nodes"]}
        if len(h.labs[lab] - out) < min(2, len(h.labs[lab])):
            yield "SAV-2", "a receipt with too few disks", at, f"{name}, while {out & h.labs[lab]} could not store it"
        elif h.is_alone(lab, each["node"], h.first_sent[name], at):
            yield "SAV-2", "a receipt from a node that reached no peer", at, f"{name} at {each['node']}"
        if h.removed[lab].get(each["body"]["deposit"], NEVER) < each["began"]:
            yield "REM-3", f"a receipt for a {each['why']} file", at, (f"{each['node']} gave {each['status']} for {name}, deposit {each['body']['deposit']}, "
                                                                       f"sent {each['began'] - h.removed[lab][each['body']['deposit']]:.2f} s after its removal was confirmed")


def may_be_overtaken(h, change):
    """Whether a stricter change that was not confirmed could still be on its way, and so arrive after the version was read."""
    lab, start = change["lab"], change["began"] - RECOVERY
    is_held_up = any(h.labs[lab] & set(fault["nodes"]) for fault in h.faults(start, change["got"]))
    return any(other["began"] < change["began"] and other["status"] in (None, 202, 408, 503) and (is_held_up or start < other["got"])
               and STRICTEST_FIRST.index(other["asked"]) < STRICTEST_FIRST.index(change["asked"]) for other in h.policies[lab, change["researcher"]])


def may_miss_a_correction(h, each):
    """Whether another correction of its run may have taken effect since this request's sender read the context, or at all if it read none."""
    since, run = each.get("seen_at") or 0, data.origin(each["name"])
    others = (other for other in h.of("correction") if other is not each and other["seen_at"] and other["status"] != 412)
    return any(data.origin(other["name"]) == run and other["began"] < each["got"] and (other["status"] != 200 or since < other["got"]) for other in others)


def replies(h):
    for each in h.of("deposit") + h.of("withdrawal") + h.of("policy") + h.of("listing") + h.of("correction"):
        kind, status, lab, at = each["event"], each["status"], each["lab"], each["got"]
        allowed = {"deposit": [200, 201], "withdrawal": [200, 204], "policy": [200, 202], "listing": [200], "correction": [200]}[kind]
        if kind == "deposit":
            allowed = [400] if data.flaw(each["name"]) == "refuse" else allowed + [409] * (h.removal_sent[lab].get(h.number_of.get(each["name"]), NEVER) < at)
            allowed += [409] * (data.is_copy(each["name"]) or bool(each.get("replaces")) and h.replacements.may_be_refused(each))
        if kind == "withdrawal":
            allowed += [409] * any(h.first_sent[name] < at for name in h.replacements.rivals.get((lab, each["number"]), ()))
        if kind == "correction":
            allowed += [409] * (h.removal_sent[lab].get(each["number"], NEVER) < at)
        if status in (412, 428) and (kind == "correction" or each.get("replaces")):
            allowed += [412 if each.get("seen_at") else 428] * may_miss_a_correction(h, each)
            allowed += [428] * (kind == "deposit" and h.replacements.is_withdrawn_meanwhile(each))
        if kind == "policy":
            allowed += [412] * may_be_overtaken(h, each)
        allowed = [412] if each.get("why") == "wrong digest" else allowed
        what = f"{kind} {each.get('name', '')} {each.get('number', '')} ({each.get('why')}) at {each['node']} took {at - each['began']:.1f} s: {status} {str(each['body'] or each.get('error'))[:300]}"
        if status not in allowed + [None, 503] and not (status == 408 and any(each["node"] in fault["nodes"] for fault in h.faults(each["began"], at))):
            yield "REM-1" if kind == "withdrawal" else "TIM-3", f"{status} for a {kind}", at, what
        elif status and status >= 400 and not is_problem(each):
            yield "TIM-3", "a lab's refusal lacks its form", at, what
        # A list "fails with 503 while the node is still looking for them, or copying them from its peers", as a third node does "moments later".
        is_copying = kind == "listing" and status == 503 and "looking for deposits" in what and at < each["began"] + 1 and len(h.labs[lab]) > 2 and any(
            other["lab"] == lab and other["began"] < at and each["began"] - 1 < other["got"] for other in h.of("deposit"))
        is_first_fill = each.get("name", "").startswith(f"{h.of('mesh')[0]['seed']}.{lab}.bulk")
        is_outrun = status == 503 and at < each["began"] + DEPOSIT_WAIT and h.replacements.met_another(each)  # It is told to try again.
        if not is_copying and not is_first_fill and not is_outrun and each.get("why") != "abandoned" and (status in (None, 503) or at > each["began"] + DEPOSIT_WAIT):
            start = each["began"] - RECOVERY
            hit = {node for fault in h.faults(start, at) for node in fault["nodes"]}
            spare = kind != "policy" and len(h.labs[lab]) == 3 and each["node"] not in hit
            if len(hit & h.labs[lab]) > spare or h.in_outage(start, at) or any(begin <= at and start <= end for begin, end in h.unsure[lab, next(iter(h.layout["gateways"]))]):
                continue
            if status == 503 and any(start < moment < at for fault in h.faults(start, at) if h.replicas & set(fault["nodes"]) for moment in (fault["start"], fault["end"])):
                continue  # While a leader is chosen.
            yield "LIV-3" if hit & h.labs[lab] else "LIV-4" if hit & h.replicas else "LIV-1", f"a healthy lab failed or held up a {kind}", at, what
        if kind == "listing" and status == 200:
            rows, acked = each["body"]["deposits"], h.acked[lab]
            if [row["deposit"] for row in rows] != list(range(1, len(rows) + 1)):
                yield "SAV-4", "a list has a gap", at, each["node"]
            if (lost := [row["deposit"] for row in rows if row.get("restore")]) and (len(h.labs[lab]) > 1 or not any(
                    fault.get("disk") and each["node"] in fault["nodes"] for fault in h.faults(each["began"], at))):
                yield "SAV-7", "a list calls sound deposits lost", at, f"{each['node']}: {lost[:9]}"
            if each["final"] and len(rows) < acked[1][-1]:
                yield "SAV-1", "a deposit is gone at the end", at, f"{each['node']} lists {len(rows)} of {acked[1][-1]}"


def the_end(h):
    lists = {each["node"]: each for each in h.of("listing") if each["final"]}
    for final in h.of("final"):
        lab, node, files, at = final["lab"], final["node"], set(final["files"]), final["at"]
        if final["health"]["status"] != 200 or lists[node]["status"] != 200:
            yield "LIV-6", "a node is unwell at the end", at, f"{node}: {final['health']['body']}; its list gives {lists[node]['status']}"
            continue
        rows = {row["deposit"]: row for row in lists[node]["body"]["deposits"]}
        for digest, number in {each["body"]["digest"]: each["body"]["deposit"] for each in h.receipts if each["lab"] == lab}.items():
            row = rows.get(number, {})
            if row.get("digest") != digest or number not in h.removal_sent[lab] and (digest not in files or row.get("withdrawn") or row.get("retired")):
                yield "SAV-1", "a deposit is gone at the end", at, f"{node} lacks deposit {number}: {row}"
            if number in h.removed[lab] and not (row.get("withdrawn") or row.get("retired")):
                yield "REM-5", "a removal is forgotten at the end", at, f"{node} lists {row}"
            if row.get("withdrawn") and digest in files:
                yield "REM-4", "a withdrawn file is on a disk at the end", at, f"{node} holds deposit {number}"
        for number, row in rows.items():
            if (lab, number) not in h.names:
                yield "SAV-6", "a deposit that nobody sent", at, f"{node} lists {row}"


def nodes(h):
    for each in h.of("death"):
        yield "LIV-6", "a node ended by itself", each["at"], f"{each['node']}, with status {each['code']}"
    for each in h.of("breach"):
        yield each["promise"], "seen while it was played", each["at"], each["what"]
    for _, end, hit in h.troubles:
        last = max(fault["end"] for _, fault in hit)
        if end - 1 > last + DIRECTORY_RECOVERY and last < h.of("episode")[-1]["at"]:
            yield "LIV-5", "the directory was slow to recover", last, f"a replica was unwell for {end - 1 - last:.1f} s after the last fault"
