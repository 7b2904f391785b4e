"""The promise: "After a confirmed withdrawal, hits and counts stop within 10 s."

A run is deposited, and then made again with --replace. The curator withdraws it by its first receipt. If that is confirmed, the run's hits must stop.
A refusal is fine if it names the replacement, which can then be withdrawn.
That is played with runs of today and of 0.2.0. With `control` nothing is replaced."""
import os
import sys
import tempfile
import time

from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.nodes import paused, until_healthy
from checks.harness.scene import raise_level, staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import command, hits_of, listed
from checks.harness.verdict import need, unstaged, until

sys.excepthook = lambda *error: unstaged(repr(error[1]))
need("SPECTRAMESH_OLD names the binary of 0.2.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
WAYS = ["DELETE /v1/files/DIGEST", "DELETE /v1/deposits/N", "withdraw N --yes while the node is paused for 6 s"]


def deposit(mesh, binary, nth, *flags):
    file, rows = mesh.folder / f"run{nth}.mgf", list(enumerate(map(peptide_number, range(20 * nth, 20 * nth + 20)), 1))
    file.write_text("".join(mgf(it, SCANS=scan, PEPMASS=spectrum_of(it)["precursor_mz"] + 0.002) for scan, it in rows))
    table = file.with_suffix(".tsv")
    table.write_text("scan\tpeptide\tother\n" + "".join(f"{scan}\t{it}\t{it.replace('L', 'I') if scan > 1 else it}\n" for scan, it in rows))
    line = ["deposit", file, "--identifications", table, "--prefiltered", *flags, "--mesh", mesh.folder, "--lab", "lab-0000"]
    need(f"run {nth} is deposited: {(done := run(*line, binary=binary)).stderr}", done.returncode == 0)


def faults_at(mesh):
    until_healthy(lab := mesh.nodes("lab")[0])
    first = listed(mesh)
    if "control" not in sys.argv:
        for nth in range(3):  # Another flag gives another reading.
            deposit(mesh, BINARY, nth, "--replace", "--column", "peptide=other")
        need("all three were replaced", len(listed(mesh)) == 6)
    until("the runs are searched", lambda: all(hits_of(mesh, peptide_number(20 * nth)) for nth in range(3)))
    replies = [mesh.at_lab(0, f"/v1/files/{first[0]['digest']}", method="DELETE"), mesh.at_lab(0, "/v1/deposits/2", method="DELETE")]
    said = [(status in (200, 204), f"{status} {body}") for status, body in replies]
    with paused(lab):
        withdrawing = command(mesh, "withdraw", 3, "--yes", "--lab", "lab-0000")
        time.sleep(6)
    output = withdrawing.communicate()[0]
    said.append((withdrawing.returncode == 0, f"exit {withdrawing.returncode} {output!r}"))
    if withdrawing.returncode:  # It may only have given up on the paused node.
        done = mesh.run("withdraw", 3, "--yes", "--lab", "lab-0000")
        said[2] = (done.returncode == 0, f"exit {done.returncode} {done.stdout + done.stderr!r}")
    time.sleep(11)
    rows, faults = listed(mesh), 0
    for nth, (way, (is_confirmed, words)) in enumerate(zip(WAYS, said)):
        left = {hit["deposit"] for hit in hits_of(mesh, peptide_number(20 * nth))}
        names_it = any(rows[it - 1]["digest"][:12] in words or f"deposit {it}" in words for it in left)
        faults += (is_fault := bool(left) and (is_confirmed or not names_it))
        print(f"{way}: {words}. 11 s later the run is found in deposits {sorted(left)}: {'BROKEN' if is_fault else 'holds'}")
    need("the lab is covered", "lab-0000" in mesh.search([spectrum_of(peptide_number(0))], deadline_ms=3000)[1]["coverage"]["covered"])
    return faults


# Numbers that are given after a stopped upgrade need their digests, so each mesh has all its runs before any stop.
with staged("--labs", 1) as mesh:
    for nth in range(3):
        deposit(mesh, BINARY, nth)
    faults = faults_at(mesh)
with tempfile.TemporaryDirectory() as scratch:
    with staged("--labs", 1, folder=scratch, binary=OLD) as mesh:
        for nth in range(3):
            deposit(mesh, OLD, nth)
    with staged(folder=scratch) as mesh:
        raise_level(mesh)
        faults += faults_at(mesh)
sys.exit(bool(faults))
