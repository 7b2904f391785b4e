"""slow-labs.md: a lab is `overloaded` when it is slow or full. Here 32 idle, honest labs at one leaf have USIs of 417 bytes, each far within its own ration.
One batch with k = 100 and a deadline of 60 s lacks a third of them, every time. With `control` the USIs are short."""
import sys
import time

from checks.harness.scene import staged
from checks.harness.spectra import candidates, queries
from checks.harness.users import await_count
from checks.harness.verdict import need, until

run = "r" * (40 if "control" in sys.argv else 390)
with staged("--labs", 32) as mesh:
    for lab in range(32):
        head, *parts = candidates(150, lab).split(b"SEQ=")
        body = head + b"".join(f"USI=mzspec:PXD000001:{run}{lab}:scan:{nth}\nSEQ=".encode() + part for nth, part in enumerate(parts))
        until("a deposit is taken", lambda lab=lab, body=body: mesh.deposit(lab, body) == 201)
    for lab in range(32):
        await_count(mesh, f"lab-{lab:04}", 1)
    lacking = []
    for _ in range(3):
        time.sleep(2)
        status, answer = mesh.search(queries(200), k=100, fragment_da=1, deadline_ms=60000)
        need(f"the batch is answered: {status}", status == 200)
        lacking.append(list(answer["coverage"]["missing"].values()).count("overloaded"))
print("labs that are overloaded:", lacking)
sys.exit(any(lacking))
