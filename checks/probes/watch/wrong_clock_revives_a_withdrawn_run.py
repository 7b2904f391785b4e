"""`lab watch` "never revives a withdrawn deposit", while "any clock may jump".

A run is deposited by hand and withdrawn. Later the very same mzML, with a table that has one row less, comes under another name to a watched folder. In one
scene the instrument's clock was two days fast, and the copy comes a day and a half later. In the other the instrument is right, and the watcher's clock is
three days slow for a moment. The copy must not be searched. With `control` the clocks are right."""
import os
import struct
import sys
import time

from checks.harness.machine import compile_shim
from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import held, hits_of, start_watch
from checks.harness.verdict import need, unstaged, within
from checks.probes.kits.watch_story import WRITERS

CONTROL, DAY = "control" in sys.argv, 86400
sys.excepthook = lambda *error: unstaged(repr(error[1]))


def play(mesh, lab, stamped, watcher_at_first, watcher_later):
    peptides, name = [peptide_number(100 * lab + it) for it in range(50)], f"lab-{lab:04}"
    stamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + stamped))
    run = WRITERS["mzML"](peptides).replace("<run>", f'<processingMethod softwareRef="pwiz"/><run startTimeStamp="{stamp}">')
    (mesh.folder / "run.mzML").write_text(run), (mesh.folder / "run.tsv").write_text(WRITERS["tsv"](peptides))
    need("it is deposited", mesh.run("deposit", mesh.folder / "run.mzML", "--identifications", mesh.folder / "run.tsv", "--lab", name).returncode == 0)
    need("it is withdrawn", mesh.run("withdraw", 1, "--yes", "--lab", name).returncode == 0)
    (folder := mesh.folder / f"watched-{lab}").mkdir()
    (dial := mesh.folder / f"shift-{lab}").write_bytes(struct.pack("ll", 0, watcher_at_first))
    start_watch(
        mesh, folder, log := mesh.folder / f"watch-{lab}.log", "--settle", 1, lab=lab, env={**os.environ, "LD_PRELOAD": str(shim), "CLOCK_SHIFT": str(dial)}
    )
    time.sleep(12)
    with dial.open("r+b") as file:
        file.write(struct.pack("ll", 0, watcher_later))
    (folder / "copy.mzML").write_text(run), (folder / "copy.tsv").write_text(WRITERS["tsv"](peptides[:-1]))
    need("the watcher has decided", within(40, lambda: held(folder) or hits_of(mesh, peptides[0]) or "withdrawn" in log.read_text()))
    time.sleep(3)
    return hits_of(mesh, peptides[0]) and "it is searched again: " + log.read_text().splitlines()[-1].replace(f"{folder}/", "")


with staged("--labs", 2) as mesh:
    shim = compile_shim(mesh.folder, "shifted_clocks")
    faults = {
        "a fast instrument": play(mesh, 0, 0 if CONTROL else 2 * DAY, 0, 3 * DAY // 2),
        "a slow watcher": play(mesh, 1, -DAY, 0 if CONTROL else -3 * DAY, 0),
    }
print(*(f"{scene}: {fault or 'holds'}" for scene, fault in faults.items()), sep="\n")
sys.exit(any(faults.values()))
