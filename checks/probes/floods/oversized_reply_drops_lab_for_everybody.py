"""limits.md: "No single client can stop ... a lab for the others"; api.md: a lab whose hits have very long texts is `overloaded` in that batch. With legal peptides
and USIs of some 850 bytes each, the reply to 200 spectra with k 100 is one frame of 35 MB, over the limit of 32 MiB. Both leaves close the lab's link in
turn, so one researcher who repeats that search keeps the lab `unreachable` for everybody."""
import random, sys, time

from checks.harness.scene import staged
from checks.harness.spectra import PRECURSOR, queries
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import fill
from checks.harness.verdict import unstaged, until

with staged("--labs", 2) as mesh:
    fill(mesh)
    rng, (query,) = random.Random(1), queries(1)
    lines = "".join(f"{mz} {height}\n" for mz, height in zip(query["mz"], query["intensity"]))
    entry = lambda n: f"BEGIN IONS\nPEPMASS={PRECURSOR}\nCHARGE=2+\nSEQ=X{''.join(rng.choices('AG', k=800))}\nUSI=mzspec:PXD1:{'r' * 900}:scan:{n}\n{lines}END IONS\n"
    if mesh.deposit(0, "".join(map(entry, range(100))).encode()) == 400:
        print("such entries are refused now")
        sys.exit(0)
    until("the deposit is searched", lambda: mesh.search(queries(1))[1]["coverage"]["covered"].get("lab-0000") == 2)
    shares = []
    for spectra in 100, 200:  # replies of 17 and 35 MB
        heavy = Stream(mesh, [0], {"spectra": [query] * spectra, "k": 100, "deadline_ms": 5000})
        light = Stream(mesh, [1], {"spectra": queries(1, 5), "k": 1}, rate=20, connections=20)
        time.sleep(10)
        light.stop()
        heavy.stop()
        shares.append(good_share(light.outcomes))
        print(f"one researcher with {spectra} spectra: {tally(heavy.outcomes)}\n  another researcher: {tally(light.outcomes)}", flush=True)
if shares[0] < 0.9:
    unstaged("the other researcher lost the lab in the control too")
sys.exit(shares[1] < 0.9)
