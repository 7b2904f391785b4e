"""promises.md: a query that starts 10 s after a deposit includes it, though "any node may ... pause ... and any clock may jump"; a fault never makes an answer wrong.
A gateway's virtual machine is frozen for 14 s, and both its clocks with it. On waking it takes its old view for fresh, and the lab, which is asked and knows
better, searches the old pin: the answer is `complete` without a deposit that was acknowledged 13 s earlier. Needs `cc`."""
import os, signal, sys, time

from checks.harness.faults import set_faults, with_shiftable_clocks
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import until


def scene(do_clocks_stop):
    with staged("--labs", 1, "--network-faults") as mesh:
        gateway, shift_clocks = with_shiftable_clocks(mesh, "gateway-0-0")
        until("a deposit is taken", lambda: mesh.deposit(0, entry("LVNELTEFAK")) == 201)
        until("it is searched", lambda: mesh.ask("LVNELTEFAK")[0])
        os.kill(gateway["pid"], signal.SIGSTOP)
        until("the second deposit is taken", lambda: mesh.deposit(0, entry("VLNELTEFAK", 582.3190)) == 201)
        acknowledged = time.monotonic()
        time.sleep(13)
        # The others have given up on a machine that was silent for 8 s.
        set_faults(mesh, '[[resets]]\nnumber = 1\nnodes = ["gateway-0-0"]\n')
        time.sleep(1)
        shift_clocks(*[-14 * do_clocks_stop] * 2)
        os.kill(gateway["pid"], signal.SIGCONT)
        stale = []
        while (age := time.monotonic() - acknowledged) < 18:
            found, coverage = mesh.ask("LVNELTEFAK")
            if "lab-0000" in coverage["covered"] and "VLNELTEFAK" not in found:
                stale.append((round(age, 1), found, coverage))
            time.sleep(0.1)
        print(f"its clocks {'stop too' if do_clocks_stop else 'run on'}: {len(stale)} answers cover the lab and lack the deposit", *stale[-1:])
        return stale


if scene(False):
    sys.exit(1)
sys.exit(bool(scene(True)))
