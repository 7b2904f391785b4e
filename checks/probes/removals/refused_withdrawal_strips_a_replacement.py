"""W225. deposits.md: "every answer has exactly one of the two". context.md: "A deposit that `--replace` makes keeps the old context".

With no fault, a deposit is withdrawn, and a replacement that names its number follows within milliseconds. If the withdrawal is refused,
the replacement came first, and must have the context. With `control` the replacement has its receipt before the withdrawal is sent."""
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.verdict import need

RACES = 400

with staged("--labs", 1) as mesh, ThreadPoolExecutor() as pool:
    def send(run, version, flags):
        return mesh.at_lab(0, f"/v1/deposits?name=run.mgf&{flags}", library([run, run + 1 + version]).encode())

    def race(run):
        status, old = send(run, 0, "tissue=liver")
        need("the first reading is saved", status == 201)
        need("the control's replacement", "control" not in sys.argv or send(run, 1, f"replace={old['deposit']}")[0] == 201)
        withdrawing = pool.submit(mesh.at_lab, 0, f"/v1/deposits/{old['deposit']}", method="DELETE")
        time.sleep(random.Random(run).uniform(0, 0.02))
        status, new = send(run, 1, f"replace={old['deposit']}")
        is_stripped = withdrawing.result()[0] == 409 and status in (200, 201) and "context" not in new
        if is_stripped:
            print(f"race {run // 4}: the withdrawal got {withdrawing.result()}, and the replacement {new}")
        return is_stripped

    def curate(runs):
        return any(map(race, runs))

    with ThreadPoolExecutor() as curators:  # Several keep the lab busy, which widens the moment.
        sys.exit(any(list(curators.map(curate, [range(first, 4 * RACES, 16) for first in range(0, 16, 4)]))))
