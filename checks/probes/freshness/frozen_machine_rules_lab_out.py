"""promises.md: a query that starts 10 s after a deposit includes it, "whatever clocks do". A gateway shares its machine with one of its aggregators, or with
all of them, and that machine is frozen for 14 s, clocks too. Its links survive. Meanwhile a lab that its bins rule out deposits a match.
The machine gets a boot id of its own in a mount namespace. Needs `cc` and `unshare`."""
import os, signal, sys, time, uuid

from checks.harness.faults import with_shiftable_clocks
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import until


def stale_answers(frozen_aggregators):
    with staged("--labs", 1) as mesh:
        (boot_id := mesh.folder / "boot_id").write_text(str(uuid.uuid4()))
        machine = [*mesh.nodes("aggregator")[:frozen_aggregators], mesh.nodes("gateway")[0]]
        for node in machine:
            node["argv"] = ["unshare", "-rm", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', boot_id, *node["argv"]]
            _, shift_clocks = with_shiftable_clocks(mesh, node["name"])
        until("a deposit is taken", lambda: mesh.deposit(0, entry("AEFVEVTK")) == 201)
        until("it is searched", lambda: mesh.ask("AEFVEVTK")[0])
        time.sleep(3)
        for node in machine:
            os.kill(node["pid"], signal.SIGSTOP)
        until("the second deposit is taken", lambda: mesh.deposit(0, entry("LVNELTEFAK")) == 201)
        acknowledged = time.monotonic()
        time.sleep(14)
        shift_clocks(-14, -14)
        for node in machine:
            os.kill(node["pid"], signal.SIGCONT)
        stale = []
        while (age := time.monotonic() - acknowledged) < 19:
            found, coverage = mesh.ask("LVNELTEFAK")
            if "lab-0000" in coverage["covered"] and not found:
                stale.append((round(age, 1), coverage))
            time.sleep(0.05)
        print(f"{[node['name'] for node in machine]} froze: {len(stale)} answers cover the lab and lack the deposit", *stale[-1:], "; at last:", found, coverage)
        return len(stale) + (not found)


sys.exit(bool(stale_answers(1) + stale_answers(None)))
