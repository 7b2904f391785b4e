"""deposits.md, "After an upgrade". The release in SPECTRAMESH_OLD deposits libraries and converted runs, and withdraws one. Today's commands must then
double and revive nothing, and restore a number only with its very entries. The lab loses its disk before the upgrade, and in a second mesh after it.
With SPECTRAMESH_DATA, the real libraries and a real run are deposited too."""
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from checks.harness.machine import BINARY
from checks.harness.scene import raise_level, staged
from checks.harness.spectra import library, mgf, peptide_number, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import need, until

need("SPECTRAMESH_OLD names the binary of 0.2.0", OLD := os.environ.get("SPECTRAMESH_OLD"))


def run_with_table(folder, name, numbers):
    """The instrument's precursors are a little off, so today's conversion has other bytes."""
    peptides = [peptide_number(number) for number in numbers]
    spectra = [mgf(it, SCANS=scan, PEPMASS=round(spectrum_of(it)["precursor_mz"] + 0.002, 4)) for scan, it in enumerate(peptides, 1)]
    (folder / f"{name}.mgf").write_text("".join(spectra))
    (folder / f"{name}.tsv").write_text("scan\tpeptide\n" + "".join(f"{scan}\t{it}\n" for scan, it in enumerate(peptides, 1)))
    return [folder / f"{name}.mgf", "--identifications", folder / f"{name}.tsv", "--prefiltered"]


def commands_in(folder):
    """The first is withdrawn."""
    (folder / "plain.mgf").write_text(library(range(5)))
    (folder / "fixed.mgf").write_text("BEGIN IONS\nPEPMASS=260.1334\nCHARGE=2+\nSEQ=ACAK[+70.0419]\n200.1 5\nEND IONS\n")
    commands = [run_with_table(folder, "withdrawn", range(10, 20)), run_with_table(folder, "kept", range(20, 30)),
                [folder / "plain.mgf"], [folder / "fixed.mgf", "--fixed-modification", "Carbamidomethyl@C"]]
    if data := os.environ.get("SPECTRAMESH_DATA"):
        commands += [[file, "--skip-invalid"] for file in sorted(Path(data, "libraries").iterdir())]
        table = Path(data, "identifications/yeast_hcd.comet.pep.xml")
        commands.append([Path(data, "queries/yeast_hcd.mzML"), "--identifications", table, "--max-q", "0.03", "--skip-invalid"])
    return commands


def deposit(mesh, command, *flags, binary=BINARY):
    """The receipt, or else what failed."""
    line = [binary, "deposit", *command, *flags, "--json", "--mesh", mesh.folder, "--lab", "lab-0000"]
    outcome = json.loads(subprocess.run(line, capture_output=True, text=True, check=False).stdout.splitlines()[-1])
    return (outcome["deposits"] + outcome["failed"])[0]


def entries_in(data):
    """Each log file's frames before its manifest, by digest."""
    found = {}
    for file in Path(data, "log").glob("*.deposit"):
        content, end = file.read_bytes(), 0
        while content[end] != ord("M"):
            end += 9 + int.from_bytes(content[end + 1:end + 5], "little")
        found[file.stem] = content[:end]
    return found


def faults_of(folder, is_lost_before):
    commands = commands_in(folder)
    with staged("--labs", 1, folder=folder / "mesh", binary=OLD) as mesh:
        old = [deposit(mesh, command, binary=OLD) for command in commands]
        need(f"the old release takes the made-up files: {old}", all("deposit" in receipt for receipt in old[:4]))
        commands, old = zip(*(pair for pair in zip(commands, old) if "deposit" in pair[1]))
        need("it withdraws one", mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200)
        saved = entries_in(data := mesh.nodes("lab")[0]["data_dir"])
    if not is_lost_before:
        with staged(folder=folder / "mesh") as mesh:
            until("the lab lists its deposits", lambda: listed(mesh))
            for command, receipt in zip(commands, old):
                if deposit(mesh, command).get("deposit", receipt["deposit"]) != receipt["deposit"]:
                    yield f"{command[0].name} was doubled or revived"
            until("the digests are recorded", lambda: "recorded the digests" in (mesh.folder / "nodes/lab-0000/node.log").read_text())
    shutil.rmtree(data)
    with staged(folder=folder / "mesh") as mesh:
        raise_level(mesh)
        until("the lab asks for its files", lambda: any("restore" in row for row in listed(mesh)))
        again = [deposit(mesh, command) for command in commands]
        if len(listed(mesh)) != len(old) or "deposit" in again[0]:
            yield f"something was doubled or revived: {listed(mesh)}"
        if any(entries != saved[digest] for digest, entries in entries_in(data).items()):
            yield "a number has changed its entries"
        if [outcome.get("deposit") for outcome in again[2:4]] != [3, 4]:
            yield f"a file that is read as before was not restored: {again[2:4]}"
        refused = [(command, receipt) for command, receipt, outcome in zip(commands, old, again) if "deposit" not in outcome][1:]
        print(f"{len(old) - 1 - len(refused)} of {len(old) - 1} are restored, and not", [command[0].name for command, _ in refused])
        for command, receipt in refused * 2:
            if (outcome := deposit(mesh, command, f"--replace={receipt['deposit']}", "--digest", receipt["digest"])).get("replaced") != receipt["deposit"]:
                yield f"{command[0].name} did not replace its deposit: {outcome}"
        live = [row for row in listed(mesh) if not row["retired"]]
        if len(live) != len(old) - 1 or any("restore" in row for row in live):
            yield f"the lab is not mended: {live}"


faults = []
for is_lost_before in True, False:
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "mesh").mkdir()
        faults += faults_of(Path(scratch), is_lost_before)
print(*faults, sep="\n")
sys.exit(bool(faults))
