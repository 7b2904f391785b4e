"""promises.md: a query that starts 10 s after a deposit includes it, "whatever clocks do", and also without a directory. A lab acknowledges a deposit,
the directory stops before the gateway has read it, and the lab's machine is frozen for 14 s, clocks too. On waking, the lab takes the deposit for new,
and vouches for the pin that lacks it. Needs `cc`."""
import os, signal, sys, time

from checks.harness.faults import set_faults, with_shiftable_clocks
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import until


def scene(do_clocks_stop):
    with staged("--labs", 1, "--network-faults") as mesh:
        lab, shift_clocks = with_shiftable_clocks(mesh, mesh.nodes("lab")[0]["name"])
        until("a deposit is taken", lambda: mesh.deposit(0, entry("LVNELTEFAK")) == 201)
        until("it is searched", lambda: mesh.ask("LVNELTEFAK")[0])
        until("the second deposit is taken", lambda: mesh.deposit(0, entry("VLNELTEFAK", 582.3190)) == 201)
        for replica in mesh.nodes("directory"):
            mesh.kill(replica)
        acknowledged = time.monotonic()
        time.sleep(0.5)
        os.kill(lab["pid"], signal.SIGSTOP)
        time.sleep(13)
        # The others have given up on a machine that was silent for 8 s.
        set_faults(mesh, f'[[resets]]\nnumber = 1\nnodes = ["{lab["name"]}"]\n')
        time.sleep(1)
        shift_clocks(*[-14 * do_clocks_stop] * 2)
        os.kill(lab["pid"], signal.SIGCONT)
        stale, found = [], []
        while (age := time.monotonic() - acknowledged) < 20:
            found, coverage = mesh.ask("LVNELTEFAK")
            if "lab-0000" in coverage["covered"] and "VLNELTEFAK" not in found:
                stale.append((round(age, 1), found, coverage))
            time.sleep(0.02)
        print(f"its clocks {'stop too' if do_clocks_stop else 'run on'}: {len(stale)} answers cover the lab and lack the deposit", *stale[-1:], "; at last:", found)
        return stale or "VLNELTEFAK" not in found


if scene(False):
    sys.exit(1)
sys.exit(bool(scene(True)))
