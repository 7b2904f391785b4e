"""promises.md and api.md: `stalled` is a lab that is silent, "asking again later" helps, and limits.md: costly searches "never make an ordinary batch wait".
A healthy lab on a 20 Mbit/s link needs about a second to send its reply to a legal search (200 spectra, k 100, deadline 30 s). Its leaf counts only
whole frames as signs of life, calls it stalled after 0.4 s and drops the reply, at every try; other researchers' batches lose the lab meanwhile."""
import sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import candidates, queries
from checks.harness.streams import Stream, tally
from checks.harness.users import fill
from checks.harness.verdict import unstaged, until

USI = b"USI=mzspec:PXD000561:Adult_Frontalcortex_bRP_Elite_85_f09:scan:17555:LVNELTEFAK/2\nSEQ="
with staged("--labs", 2, "--network-faults") as mesh:
    fill(mesh)
    until("the deposit is taken", lambda: mesh.deposit(0, candidates(1000, 99).replace(b"SEQ=", USI)) == 201)
    until("it is searched", lambda: mesh.search(queries(1))[1]["coverage"]["covered"].get("lab-0000") == 2)
    covered = {}
    for mbit_per_s in 1000, 20:
        set_faults(mesh, slow_links(["lab-0000"], mbit_per_s))
        others, outcomes = Stream(mesh, [1], {"spectra": queries(2, 1)}, rate=10, connections=12), []
        for _ in range(5):
            began = time.monotonic()
            status, answer = mesh.search(queries(200), k=100, deadline_ms=30000)
            outcomes.append((answer["coverage"]["missing"].get("lab-0000", "covered") if status == 200 else status, round(time.monotonic() - began, 1)))
            time.sleep(4)
        others.stop()
        covered[mbit_per_s] = sum(outcome == "covered" for outcome, _ in outcomes)
        print(f"{mbit_per_s} Mbit/s: lab-0000 in five searches, with the seconds that each took: {outcomes}\n  another researcher meanwhile: {tally(others.outcomes)}")
if covered[1000] < 5:
    unstaged("the lab was missing on a quick link too")
sys.exit(covered[20] < 4)
