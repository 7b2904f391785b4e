""""Every removal outlasts any restore that leaves one record of it." "`admin retire` exits 0 only if the hits have stopped everywhere."

A lab is cut off, and the administrator retires its deposit 2 (exit 0). The directory is restored from before that deposit, and the gateways give the
retirement back. One gateway restarts on an empty disk, or with `own_disk` on its own.
The lab then reaches its leaves, but not yet the directory. No answer may have a hit of deposit 2.
With `control` the backup is taken after the deposit, and still before the retirement."""
import shutil
import sys
import time

from checks.harness.faults import cut_off
from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well
from checks.harness.scene import staged, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import until, within

with staged("--labs", 1, "--network-faults") as mesh:
    (lab,), replicas, gateway, backup = mesh.nodes("lab"), mesh.nodes("directory"), mesh.nodes("gateway")[0], mesh.folder / "backup"

    def search():
        status, answer = mesh.search([spectrum_of(peptide_number(2))], deadline_ms=3000)
        return answer if status == 200 else None

    for number in (1, 2):
        until("a deposit", lambda number=number: mesh.deposit(0, library([number]).encode()) == 201)
        if number == (2 if "control" in sys.argv else 1):
            time.sleep(1)
            copy_folder(replicas[0]["data_dir"], backup)
    await_count(mesh, "lab-0000", 2)
    era = until("an answer", search)["coverage"]["era"]
    cut_off(mesh, [lab], ["*"])
    leaves = mesh.named("leaf")  # A staged cut only holds frames back. This ends the lab's links, as a longer cut would.
    stop(mesh, *leaves)
    for node in leaves:
        mesh.restart(node)
    all_well(leaves)
    until("`admin retire` exits with 0", lambda: mesh.run("admin", "retire", "lab-0000", 2, "--yes").returncode == 0)
    time.sleep(1)
    stop(mesh, *replicas)
    for node in replicas:
        shutil.rmtree(node["data_dir"])
        copy_folder(backup, node["data_dir"])
        mesh.restart(node)
    all_well(replicas)
    until("the new era", lambda: (answer := search()) and answer["coverage"]["era"] != era)
    stop(mesh, gateway)
    if "own_disk" not in sys.argv:
        shutil.rmtree(gateway["data_dir"])
    mesh.restart(gateway)
    until("the gateway answers", search)
    cut_off(mesh, [lab], replicas)
    until("the lab is linked again", lambda: (answer := search()) and answer["coverage"]["missing"].get("lab-0000") not in ("unreachable", "stalled"))
    wrong = within(3, lambda: (answer := search()) and answer["results"][0]["hits"] and answer)
    print("no answer has the hit:" if not wrong else "the retired deposit is searched:", wrong or search())
    if wrong:
        time.sleep(11)
        print("11 s later:", search())
sys.exit(bool(wrong))
