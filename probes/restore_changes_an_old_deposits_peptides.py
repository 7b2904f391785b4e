#!/usr/bin/env python3
"""promises.md: "a number never changes its content". Today's rules put some modifications elsewhere (B1) or name them otherwise (B15).
A lab that has lost an older deposit and restores it from its file must read it by the rules of that time."""
import shutil, sys, time
from pathlib import Path
sys.dont_write_bytecode = True
from scene import PEAKS, staged, until
from client_kit import await_count, listed, need
from old_deposit import DIGEST, FILE, SAVED


def reboot(meddle):
    mesh.kill(node := mesh.nodes("lab")[0])
    time.sleep(1)
    meddle(Path(node["data_dir"]))
    mesh.restart(node)


def first_hit():
    status, answer = mesh.search([{"precursor_mz": 449.681, "charge": 2, **PEAKS}], deadline_ms=5000)
    return status == 200 and [(hit["deposit"], hit["peptide"]) for hit in answer["results"][0]["hits"][:1]]


with staged("--labs", 1) as mesh:
    reboot(lambda data: (data / "log" / f"{DIGEST}.deposit").write_bytes(SAVED))
    await_count(mesh, "lab-0000", 1)
    before = until("the old deposit is found", first_hit)
    reboot(shutil.rmtree)
    until("the lab asks for the file", lambda: any("restore" in row for row in listed(mesh)))
    status, receipt = mesh.at_lab(0, "/v1/deposits?name=old.msp", FILE)
    need(f"the file restores the deposit: {status} {receipt}", status == 200)
    after = until("the restored deposit is found", first_hit)
    print("before the loss:", before, "after the restore:", after, receipt)
sys.exit(before != after)
