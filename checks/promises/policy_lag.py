"""Which nodes of a lab may lack a change of its policy.

docs/guide/access.md: a node that has missed a change learns of it from the directory, "and then answers nobody until a peer brings it". It is `behind`.
"""
from collections import defaultdict
from functools import lru_cache

from .spans import NEVER, RECOVERY

PARTS_NO_PEERS = ("blind", "no_leaves")


def brought_by(h, pair, since):
    """When two nodes have first gone 5 s without a fault that could keep them apart."""
    for fault in sorted(h.of("fault"), key=lambda fault: fault["start"]):
        if pair & set(fault["nodes"]) and fault["kind"] not in PARTS_NO_PEERS and fault["start"] <= since + RECOVERY:
            since = max(since, fault["end"])
    return since + RECOVERY


def arrivals(h, change):
    """From when each node surely has the change, if any has it."""
    nodes = h.labs[change["lab"]]
    if change["status"] in (200, 202):
        # A peer goes by its address. A key that has dialled the node, and that its `peers` leave out, goes by its name.
        unreached = nodes & {h.layout["peer_at"].get(it, it) for it in change["body"].get("unreached_nodes", ())}
    else:
        unreached = nodes - {change["node"]}
    has_it = {node: NEVER if node in unreached else change["got"] for node in nodes}
    for _ in unreached:  # One may bring it to the other.
        for node in unreached:
            has_it[node] = min(has_it[node], *(brought_by(h, {node, peer}, has_it[peer]) for peer in nodes if peer != node and has_it[peer] < NEVER))
    return has_it


@lru_cache(1)
def lags(h):
    """For each node, the spans in which it may lack a change that another has saved."""
    found = defaultdict(list)
    for change in h.of("policy"):
        if change["status"] in (200, 202, 503, None) and "ConnectionRefusedError" not in change.get("error", ""):
            for node, since in arrivals(h, change).items():
                found[node] += [(change["began"], since)] * (node != change["node"])
    return found


def may_lack(h, node, start, end):
    return any(begin < end and start < finish for begin, finish in lags(h)[node])
