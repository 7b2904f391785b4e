"""promises.md: a lab that loses both its leaves is covered again within 15 s, through another region if need be.
Afterwards it goes home, which costs no coverage."""
import os
import signal
import time

from checks.harness.faults import cuts, set_faults
from checks.harness.scene import start, stop
from checks.harness.verdict import judge, within
from checks.probes.kits.tree_kit import asking, filled, labs_at, missing


def play(prefixes, fault):
    with filled("--labs", 8, "--wan", "global", "--network-faults") as mesh:
        victims = [one for prefix in prefixes for one in mesh.named(prefix)]
        began, mend = time.monotonic(), fault(mesh, victims)
        try:
            time.sleep(1)
            within(14, lambda: not missing(mesh))
            print(f"covered after {time.monotonic() - began:.1f} s")
            time.sleep(max(0, began + 15 - time.monotonic()))
            with asking(mesh) as reasons:
                time.sleep(3)
                mend()
                is_home = within(40, lambda: all(labs_at(one) == 1 for one in mesh.nodes("aggregator")))
                time.sleep(1)
        except BaseException:
            mend()
            raise
        return "the lab did not go home" if not is_home else set(reasons) != {"complete"} and f"after 15 s: {dict(reasons)}"


def kill(mesh, victims):
    stop(mesh, *victims)
    return lambda: [start(mesh, one) for one in victims]


def freeze(_, victims):
    for one in victims:
        os.kill(one["pid"], signal.SIGSTOP)
    return lambda: [os.kill(one["pid"], signal.SIGCONT) for one in victims]


def cut_from_the_lab(mesh, victims):
    set_faults(mesh, cuts(mesh.named("lab-0005"), victims))
    return lambda: set_faults(mesh)


REGION = ["leaf-5", "regional-5", "gateway-5", "directory-2"]


def region_is_killed():
    return play(REGION, kill)


def region_is_frozen():
    return play(REGION, freeze)


def regionals_are_killed():
    return play(["regional-5"], kill)


def regionals_are_frozen():
    return play(["regional-5"], freeze)


def only_the_lab_cannot_reach_its_leaves():
    return play(["leaf-5"], cut_from_the_lab)


judge(region_is_killed, region_is_frozen, regionals_are_killed, regionals_are_frozen, only_the_lab_cannot_reach_its_leaves)
