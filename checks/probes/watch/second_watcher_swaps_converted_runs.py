"""archives.md: "Once it has succeeded, its runs or tables are moved to `--output` ..., and are named after the run", and "a command that was
interrupted leaves nothing half done, and none runs twice for one file". SAV-6: "A deposit is all or nothing."

A second `lab watch --once --convert` starts on a folder while the first still converts a file, as with a timer or a curator who runs it by hand.
- `swapped`: a new vendor's file has come meanwhile. Nothing is killed. Each deposit must have the scans of the run whose name it has.
- `cut_short`: the curator stops the second command with Ctrl-C. The run must be deposited whole.
The second command may also refuse to start, or wait. With `control`, it starts once the first has ended."""
import os
import signal
import sys
import time
from pathlib import Path

from checks.harness.scene import Scene, staged
from checks.harness.users import listed, start_watch
from checks.harness.verdict import until, within
from checks.probes.kits.unidentified_runs import write_run

# A shell makes a job in the background ignore Ctrl-C, and the watchers would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)
CONTROL = "control" in sys.argv
SCANS = {"patient9": range(901, 941), "blank1": range(101, 141)}
# Like msconvert, it writes as it reads. The files in GATES stand for the time that it takes.
CONVERTER = """import os, sys, time
source, folder, run = sys.argv[1:]
entries, gates = open(source).read().split("END IONS\\n")[:-1], os.environ["GATES"]
with open(f"{folder}/{run}.mgf", "w") as out:
    for place, entry in enumerate(entries):
        if place == 15:
            out.flush(), open(f"{gates}/halfway", "w").close()
            while not os.path.exists(f"{gates}/go"):
                time.sleep(0.05)
        out.write(entry + "END IONS\\n")
"""


def play(mesh: Scene, lab: int, has_new_file: bool) -> list[str]:
    home = mesh.folder / f"scene-{lab}"
    (folder := home / "archive").mkdir(parents=True)
    (home / "convert.py").write_text(CONVERTER)

    def watch(name: str):
        (gates := home / name).mkdir()
        flags = "--once", "--settle", 2, "--keep-unidentified", "--convert", f'{sys.executable} {home}/convert.py "$1" "$2" "$3"'
        return gates, start_watch(mesh, folder, home / f"{name}.log", *flags, lab=lab, env={**os.environ, "GATES": str(gates)}, process_group=0)

    write_run(folder / "patient9.raw", SCANS["patient9"])
    gates_1, first = watch("first")
    until("the first command converts", (gates_1 / "halfway").exists)
    if has_new_file:
        write_run(folder / "blank1.raw", SCANS["blank1"])
    if CONTROL:
        (gates_1 / "go").touch(), first.wait(90)
    gates_2, second = watch("second")
    within(15, lambda: (gates_2 / "halfway").exists() or second.poll() is not None)
    if not has_new_file and second.poll() is None:
        os.killpg(second.pid, signal.SIGINT), second.wait()
    (gates_1 / "go").touch()
    time.sleep(0.5)
    (gates_2 / "go").touch()
    exits = [first.wait(90), second.wait(90)]
    gates_3, last = watch("last")
    (gates_3 / "go").touch()
    exits.append(last.wait(90))
    for name, code in zip(("first", "second", "last"), exits):
        print(f"--- {name}, exit {code}\n" + (home / f"{name}.log").read_text().replace(f"{home}/", "").strip())

    faults, rows = [], [row for row in listed(mesh, lab) if not row["retired"]]
    for row in rows:
        scans = [mesh.at_lab(lab, f"/v1/deposits/{row['deposit']}/entries/{index}")[1]["scan"] for index in range(row["spectra"])]
        if scans != list(own := SCANS[Path(row["name"]).stem]):
            faults.append(f"deposit {row['deposit']}, {row['name']}, has scans {scans[0]} to {scans[-1]}, and its run has {own[0]} to {own[-1]}")
    if len(rows) != 1 + has_new_file:
        faults.append(f"{len(rows)} of {1 + has_new_file} runs are deposited")
    return faults


with staged("--labs", 2) as mesh:
    faults = {"swapped": play(mesh, 0, True), "cut_short": play(mesh, 1, False)}
for name, found in faults.items():
    print(f"{name}:", "; ".join(found) or "holds")
sys.exit(any(faults.values()))
