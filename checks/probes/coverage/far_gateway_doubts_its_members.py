"""promises.md: answers have `stale_members` only without a directory majority. On the `global` WAN, each gateway is asked with a deadline that leaves
it no time for a read. Then the gateways reach only the leader, which can be read, but cannot be confirmed in one round trip."""
import json, time
from contextlib import contextmanager

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.nodes import leader_of
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import judge, until


@contextmanager
def far_mesh():
    with staged("--labs", 4, "--network-faults", "--wan", "global") as mesh:
        for lab in range(4):
            until("each lab takes a deposit", lambda: mesh.deposit(lab, entry("PEPTIDEWWK")) == 201)
        time.sleep(3)
        yield mesh


def gateways_in_doubt(mesh, deadline_ms):
    """How many have `stale_members` in most of five answers. A lost packet may cost one."""
    query = {"spectra": [{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, **PEAKS}], "deadline_ms": deadline_ms}

    def is_stale(gateway):
        status, answer = call(gateway + "/v1/search", mesh.token(0), json.dumps(query).encode())
        return status != 200 or answer["coverage"].get("stale_members", False)

    count = sum(sum(is_stale(gateway) for _ in range(5)) > 2 for gateway in mesh.layout["gateways"])
    return count and f"{count} gateways doubt their members"


def a_short_deadline_leaves_the_members_fresh():
    with far_mesh() as mesh:
        return gateways_in_doubt(mesh, 500)


def a_gateway_that_reaches_only_the_leader_reads_it():
    with far_mesh() as mesh:
        leader = leader_of(mesh.nodes("directory"))
        cut_off(mesh, mesh.nodes("gateway"), [node for node in mesh.nodes("directory") if node["name"] != leader["name"]])
        time.sleep(10)
        return gateways_in_doubt(mesh, 10000)


judge(a_short_deadline_leaves_the_members_fresh, a_gateway_that_reaches_only_the_leader_reads_it)
