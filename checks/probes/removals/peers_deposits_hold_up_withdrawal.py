"""LIV-1: a lab that no fault touches is healthy. One node of a lab is 200 ms from the directory, which answers every call.
A withdrawal there must succeed while a curator sends file after file to the other node. The control is a withdrawal before that."""
import sys, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.nodes import config, replace_in_config, until_healthy
from checks.harness.relays import SharedLink
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import need, until


class LateReplies(SharedLink):
    def carry(self, way, *ends):
        super().carry(1 - way, *ends)


with staged("--labs", 1, "--lab-replicas", 2) as mesh, ThreadPoolExecutor(1) as curator:
    near, far = mesh.nodes("lab")

    def deposit(number):
        return at_node(mesh, near, "/v1/deposits?name=run.mgf", entry("PEPTIDEWWK", 650.8141 + number / 10000))[0] in (200, 201)

    def is_withdrawn(number):
        began = time.monotonic()
        status, body = at_node(mesh, far, f"/v1/deposits/{number}", method="DELETE")
        print(f"{status} after {time.monotonic() - began:.1f} s: {body}")
        return status in (200, 204)

    stop(mesh, far)
    for address in config(far)["directory"]:
        replace_in_config(far, f'"{address}"', f'"{LateReplies(address, delay_s=0.2).address}"')
    start(mesh, far)
    until_healthy(near, far)
    for number in range(2):
        until("the lab takes a deposit", lambda: deposit(number))
    need("a withdrawal succeeds at rest", is_withdrawn(1))
    withdrawal = curator.submit(is_withdrawn, 2)
    while not withdrawal.done():
        deposit(number := number + 1)
    print("deposits meanwhile:", number - 1)
sys.exit(not withdrawal.result())
