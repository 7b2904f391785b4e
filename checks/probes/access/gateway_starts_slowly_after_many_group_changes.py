"""LIV-1, TIM-2: a gateway that restarts answers within 5 s, and is never silent. Each of 10,000 researchers has been added to four groups, long before.
With `control`, the directory restarts first, so that the liftings are of an earlier era."""
import sys, time

from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import until

with staged("--labs", 1, "--researchers", 10000) as mesh:
    query = [{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, **PEAKS}]
    until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)

    def restart(role):
        for node in mesh.nodes(role):
            mesh.kill(node)
        time.sleep(0.5)
        for node in mesh.nodes(role):
            mesh.restart(node)

    def time_to_answer():
        began = time.monotonic()
        until("the gateway answers", lambda: mesh.search(query)[0] == 200, 120)
        return round(time.monotonic() - began, 1)

    for group in "abcd":
        until("add-to-group works", lambda: not mesh.run("admin", "add-to-group", group, *(one["name"] for one in mesh.layout["researchers"])).returncode)
        time.sleep(1)
        time_to_answer()
    if "control" in sys.argv:
        restart("directory")
    time.sleep(20)
    times = []
    for _ in range(2):
        time_to_answer()
        restart("gateway")
        times.append(time_to_answer())
        time.sleep(5)
    print("seconds from a gateway's restart to its first answer:", times)
sys.exit(min(times) > 5)
