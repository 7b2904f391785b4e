"""limits.md: "No single client can stop ... a lab for the others", and costly searches "never make an ordinary batch wait". One researcher sends batches with
k 100, four at a time as our clients do. Their replies fill a lab's link of 100 Mbit/s and are never shed. The wait is put down to the ordinary batches,
so it is those that are shed: every other researcher loses the lab as `overloaded`, and the costly searches keep it."""
import sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import candidates, queries
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import fill
from checks.harness.verdict import unstaged, until

USI = b"USI=mzspec:PXD000561:Adult_Frontalcortex_bRP_Elite_85_f09:scan:17555:LVNELTEFAK/2\nSEQ="
with staged("--labs", 4, "--network-faults") as mesh:
    fill(mesh)
    until("the deposit is taken", lambda: mesh.deposit(0, candidates(1000, 99).replace(b"SEQ=", USI)) == 201)
    until("it is searched", lambda: mesh.search(queries(1))[1]["coverage"]["covered"].get("lab-0000") == 2)
    set_faults(mesh, slow_links(["lab-0000"], 100))
    shares = []
    for k in 20, 100:  # 20 is ordinary, and 100 costly
        heavy, began = Stream(mesh, [0], {"spectra": queries(200), "k": k, "deadline_ms": 10000}, connections=4), time.monotonic()
        light = Stream(mesh, [1], {"spectra": queries(2, 1)}, rate=10, connections=12)
        time.sleep(14)
        light.stop()
        heavy.stop()
        shares.append(good_share(seen := light.between(began + 5, began + 13)))
        print(f"one researcher with k {k}: {tally(heavy.between(began + 5, began + 13))}\n  another researcher: {tally(seen)}", flush=True)
        time.sleep(4)
if shares[0] < 0.9:
    unstaged("the other researcher lost the lab in the control too")
sys.exit(shares[1] < 0.8)
