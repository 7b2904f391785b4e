"""directory.md: a replica that lacks a file "serves all other records meanwhile". The directory is restored from a backup that lacks a file of one lab's records,
and that lab is down. The gateway holds a later retirement of that lab, which it must give back before it reads the directory."""
import shutil, time
from pathlib import Path

from checks.harness.folders import copy_folder
from checks.harness.nodes import leader_of
from checks.harness.scene import crash, staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until
from checks.probes.kits.long_service import AsLab, one_more, page, record

OTHERS = 16


def restored_without_a_file():
    with staged("--labs", OTHERS + 2) as mesh:
        (down, _, *others), replicas = mesh.nodes("lab"), mesh.nodes("directory")
        for node in (down, *others):
            crash(mesh, node)
        record([AsLab(down, leader_of(mesh.nodes("directory"), timeout=5))], 1, 1100)
        callers = [AsLab(node, leader_of(mesh.nodes("directory"), timeout=5)) for node in others]
        record(callers, 1, 320_000 // OTHERS, name=0)
        for _ in range(22_000 // OTHERS):  # so that a snapshot is taken
            one_more(callers)
        folder, backup = Path(replicas[0]["data_dir"]), Path(replicas[0]["data_dir"] + ".backup")
        digest = (folder / "records/0/0").read_bytes()[55:87]
        until("no snapshot has the first record", lambda: (folder / "snapshot").exists() and digest not in (folder / "snapshot").read_bytes())
        copy_folder(folder, backup, ignore=shutil.ignore_patterns("*draft"))
        (backup / "records/0/0").unlink()
        until("a deposit is retired", lambda: not mesh.run("admin", "retire", down["lab"], 5, "--yes").returncode)
        time.sleep(5)  # so that the gateways hear of it
        for node in replicas:
            crash(mesh, node)
            shutil.rmtree(node["data_dir"])
            copy_folder(backup, node["data_dir"])
        for node in replicas:
            mesh.restart(node)
        until("another lab takes a deposit", lambda: mesh.deposit(1, entry("PEPTIDEWWK")) == 201, 60)
        for node in mesh.nodes("gateway"):
            crash(mesh, node)
            mesh.restart(node)
        time.sleep(15)
        if not all(page(node, "/healthz") for node in mesh.nodes("gateway")):
            return "a gateway that starts cannot read the directory, and searches no lab"


if __name__ == "__main__":
    judge(restored_without_a_file)
