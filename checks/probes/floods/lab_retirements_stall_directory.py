"""privacy.md lets a malicious lab fill "its share of the directory, about a million records", and no more. But each retirement searches the
lab's whole list, under the state's lock. A lab that has retired its share holds up every replica for 0.15 s with one 6 KB call, so other labs'
deposits take over 10 s. (Each such call is also replayed at every restart, and every answer of the mesh has grown to 7 MB.)"""
import os, sys, threading, time

from contextlib import suppress
from checks.harness.member import caller, new_deposit, restore
from checks.harness.nodes import all_well, leader_of
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import unstaged

SHARE, ALLOWED_S = 1 << 20, 3

with staged("--labs", 2) as mesh:
    replicas = mesh.nodes("directory")
    all_well(replicas)
    mesh.kill(mesh.nodes("lab")[1])

    def honest_deposit(peptide):
        began = time.monotonic()
        status = mesh.deposit(0, entry(peptide))
        print(f"another lab's deposit gets {status} after {time.monotonic() - began:.1f} s")
        return status == 201 and time.monotonic() - began < ALLOWED_S

    lab, end = caller(mesh, "lab-0001", leader_of(replicas)), time.monotonic() + 85
    records = retired = 0
    while records < SHARE and time.monotonic() < end - 50:
        if not lab.call(restore(records + 1, [new_deposit(os.urandom(32)) for _ in range(128)], published=records + 128))[0]:
            break
        records += 128
    while retired + 2048 <= records and time.monotonic() < end and lab.call(restore(retired=range(retired + 1, retired + 2049)))[0]:
        retired += 2048
    print(f"the lab has {records} records, and has retired {retired}")
    if not records or not honest_deposit("AEFVEVTK"):
        unstaged("the directory does not work even while the lab is quiet")

    is_over, again = threading.Event(), restore(retired=[retired] * 2048)

    def repeat():
        with suppress(OSError):
            lab.ask(*[again] * 31)
            while not is_over.is_set():
                lab.reply()
                lab.ask(again)

    threading.Thread(target=repeat, daemon=True).start()
    time.sleep(1)
    print("while it repeats its last retirement:")
    is_served = honest_deposit("PEPTIDEWWK")
    is_over.set()
    for node in replicas:
        mesh.kill(node)
sys.exit(not is_served)
