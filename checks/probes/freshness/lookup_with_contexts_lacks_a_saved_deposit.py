"""H10. "A query that starts 10 seconds after a deposit is acknowledged includes that deposit whenever its lab is reported as covered."

A gateway is cut off from the directory, and for 11 s from its aggregators too. The lab saves a deposit at the start of those, and withdraws another
at their end. A look-up that asks for contexts then covers the lab without the saved deposit. The control asks for no contexts.
"""
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.verdict import need, until

with staged("--labs", 1, "--network-faults") as mesh:
    gateways, replicas = mesh.nodes("gateway"), mesh.nodes("directory")

    def look_up(gateway: str, number: int) -> tuple[int, list[object]]:
        """The lab's count and the holders, in the first answer that covers the lab."""
        body, end = json.dumps({"sequences": [peptide_number(number)], "context": "control" not in sys.argv}).encode(), time.time() + 40
        while True:
            status, answer = call(gateway + "/v1/peptides", mesh.token(0), body)
            if status == 200 and answer["coverage"]["covered"]:
                return answer["coverage"]["covered"]["lab-0000"], answer["results"][0]["labs"]
            need("the lab is covered again", time.time() < end)
            time.sleep(0.005)

    for old in (1, 3, 5):  # The gateway's own question to the labs can come first, and hide the bug.
        need("a deposit", mesh.deposit(0, library([old]).encode()) == 201)
        until("it is found", lambda old=old: all(look_up(each, old)[1] for each in mesh.layout["gateways"]))
        cut_off(mesh, gateways, replicas + mesh.nodes("aggregator"))
        need("the next deposit", mesh.deposit(0, library([old + 1]).encode()) == 201)
        time.sleep(11)
        need("the withdrawal of the first", mesh.at_lab(0, f"/v1/deposits/{old}", method="DELETE")[0] == 200)
        cut_off(mesh, gateways, replicas)
        answers = list(ThreadPoolExecutor().map(lambda each, old=old: look_up(each, old + 1), mesh.layout["gateways"]))
        print(f"over 11 s after the receipt of deposit {old + 1}, each gateway's count of the lab, and the holders of its peptide: {answers}")
        if any(count <= old or not holders for count, holders in answers):
            sys.exit(1)
