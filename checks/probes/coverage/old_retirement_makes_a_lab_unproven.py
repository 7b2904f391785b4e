"""FRE-3: "Without a directory majority, searches go on over every lab that has not restarted", if it has one node.

The administrator has retired one deposit at each of eight labs, and all have recorded that. Their curators keep replacing another run while the directory
restarts eight times. No lab has a fault, so none may be `unproven`. With `control` nothing was retired.
"""
import collections
import itertools
import sys
import threading
import time

from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry, library
from checks.harness.users import await_complete
from checks.harness.verdict import need, until

LABS, receipts, spells, covered = 8, collections.Counter(), collections.defaultdict(list), 0
with staged("--labs", LABS) as mesh:
    def keep_replacing(lab, flag=""):
        for nth in itertools.count(1):
            while (reply := mesh.at_lab(lab, f"/v1/deposits?name=run.mgf{flag}", library([0, nth]).encode()))[0] not in (200, 201):
                time.sleep(0.1)
            flag, receipts[lab] = f"&replace={reply[1]['deposit']}", nth
            time.sleep(0.02)

    for lab in range(LABS):
        need("a deposit is saved", mesh.deposit(lab, entry("PEPTIDEWWK")) == 201)
        need("it is retired", "control" in sys.argv or mesh.run("admin", "retire", f"lab-{lab:04}", 1, "--yes").returncode == 0)
    time.sleep(11)
    for lab in range(LABS):
        threading.Thread(target=keep_replacing, args=(lab,), daemon=True).start()
    for restart in range(8):
        before = receipts.copy()
        until("every lab takes replacements", lambda before=before: all(receipts[lab] > before[lab] for lab in range(LABS)))
        await_complete(mesh)
        stop(mesh, *mesh.nodes("directory"))
        time.sleep(1)
        for replica in mesh.nodes("directory"):
            start(mesh, replica)
        began = time.monotonic()
        while (at := time.monotonic() - began) < 6:
            coverage = mesh.ask("PEPTIDEWWK", deadline_ms=3000)[1]
            covered += len(coverage["covered"]) == LABS
            for lab in [lab for lab, reason in coverage["missing"].items() if reason == "unproven"]:
                spells[restart, lab].append(at)
            time.sleep(0.05)
    for (restart, lab), times in spells.items():
        print(f"restart {restart}: {lab} was unproven in {len(times)} answers, from {times[0]:.1f} to {times[-1]:.1f} s")
    need("answers cover all labs", spells or covered > 50)
sys.exit(bool(spells))
