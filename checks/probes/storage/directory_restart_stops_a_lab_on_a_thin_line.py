"""contract 7: "a power cut that loses nothing still heals with no operator".

A lab with 2,100 withdrawn digests has a line of 0.12 Mbit/s, on which it deposits and withdraws. The replicas restart on their own disks.
Within 45 s it must do both again. With `control` the lab has 20 such digests."""
import hashlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import set_faults, slow_links
from checks.harness.nodes import all_well, health
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, until, within

with staged("--labs", 1, "--network-faults") as mesh:
    lab, replicas = mesh.nodes("lab"), mesh.nodes("directory")

    def deposit(nth):
        return mesh.deposit(0, library([nth]).encode(), f"{nth}.mgf")

    def withdraw(nth):
        return mesh.at_lab(0, "/v1/files/" + hashlib.sha256(b"%d" % nth).hexdigest(), method="DELETE")[0]

    until("a receipt", lambda: deposit(0) == 201)
    with ThreadPoolExecutor(24) as pool:
        need("the withdrawals", set(pool.map(withdraw, range(20 if "control" in sys.argv else 2100))) == {200})
    set_faults(mesh, slow_links(lab, 0.12))
    time.sleep(2)
    need("the line is enough", (deposit(1), withdraw(9001)) == (201, 200))
    stop(mesh, *replicas)
    for replica in replicas:
        start(mesh, replica)
    all_well(replicas)
    works = within(45, lambda: deposit(2) == 201 and withdraw(9002) == 200)
    print("a deposit:", deposit(2), "a withdrawal:", withdraw(9002), "/healthz:", health(lab[0]))
sys.exit(not works)
