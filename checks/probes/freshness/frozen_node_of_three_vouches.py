"""promises.md: a query that starts 10 s after a deposit includes it, "whatever clocks do", and also at a gateway that is cut off from the directory.
One node of a lab of three is frozen for 14 s together with all the aggregators, clocks too, while the other two acknowledge a deposit.
When it wakes, it cannot reach them, and they cannot reach the aggregators. Needs `cc`."""
import os, signal, sys, time

from checks.harness.faults import cuts, set_faults, with_shiftable_clocks
from checks.harness.nodes import until_healthy
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import until

with staged("--labs", 1, "--lab-replicas", 3, "--network-faults") as mesh:
    node, *peers = mesh.nodes("lab")
    # The gateway's clocks stop too, or it would give up its links to the aggregators.
    frozen = [*mesh.nodes("gateway"), *mesh.nodes("aggregator"), node]
    for one in frozen:
        _, shift_clocks = with_shiftable_clocks(mesh, one["name"])
    until_healthy(node, *peers)
    until("a deposit is taken", lambda: mesh.deposit(0, entry("LVNELTEFAK")) == 201)
    until("it is searched", lambda: mesh.ask("LVNELTEFAK")[0])
    apart = cuts(mesh.nodes("gateway"), mesh.nodes("directory")) + cuts(peers, mesh.nodes("aggregator"))
    set_faults(mesh, apart)
    time.sleep(10)
    until("the node vouches", lambda: (answer := mesh.ask("LVNELTEFAK"))[0] and answer[1].get("stale_members"))

    set_faults(mesh, apart + cuts([node], peers + mesh.nodes("directory")))
    time.sleep(0.5)
    for one in frozen:
        os.kill(one["pid"], signal.SIGSTOP)
    wakes_at = time.monotonic() + 14
    try:
        until("its peers take a deposit", lambda: at_node(mesh, peers[0], "/v1/deposits?name=run.mgf", entry("VLNELTEFAK", 582.3190))[0] == 201, 3)
        acknowledged = time.monotonic()
        time.sleep(max(0, wakes_at - acknowledged))
        shift_clocks(-14, -14)
    finally:
        for one in reversed(frozen):
            os.kill(one["pid"], signal.SIGCONT)
    stale = []
    while (age := time.monotonic() - acknowledged) < 19:
        found, coverage = mesh.ask("LVNELTEFAK")
        if age >= 10 and "lab-0000" in coverage["covered"] and "VLNELTEFAK" not in found:
            stale.append((round(age, 1), found, coverage))
        time.sleep(0.02)
    print(f"{len(stale)} answers cover the lab and lack the deposit", *stale[-1:])
    set_faults(mesh, apart)
    until("the deposit is found once the node hears its peers", lambda: "VLNELTEFAK" in mesh.ask("LVNELTEFAK")[0])
    sys.exit(bool(stale))
