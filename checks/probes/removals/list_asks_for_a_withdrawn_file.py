"""The API says of `restore`: "Depositing the file again mends it". But a withdrawn file is refused.
A lab has lost its deposits, and its curator withdraws them while another reads the list."""
import shutil, sys, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.users import listed
from checks.harness.verdict import need, until

COUNT = 60

with staged("--labs", 1) as mesh, ThreadPoolExecutor(1) as curator:
    for number in range(COUNT):
        until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK", 650.8141 + number / 10000)) == 201)
    mesh.kill(node := mesh.nodes("lab")[0])
    time.sleep(1)
    shutil.rmtree(node["data_dir"])
    mesh.restart(node)
    until("the lab asks for the files", lambda: sum("restore" in row for row in listed(mesh)) == COUNT)
    statuses = curator.submit(lambda: {mesh.at_lab(0, f"/v1/deposits/{number + 1}", method="DELETE")[0] for number in range(COUNT)})
    asked_for = set()
    while not statuses.done():
        asked_for |= {row["deposit"] for row in listed(mesh) if row["withdrawn"] and "restore" in row}
    need(f"the deposits are withdrawn: {statuses.result()}", statuses.result() <= {200, 204})
    print("withdrawn, and to be restored:", sorted(asked_for))
sys.exit(bool(asked_for))
