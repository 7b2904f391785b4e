"""directory.md: replicas go on without the third if their machines' memory proves their disks, and otherwise `status` names the command.

The whole mesh is stopped with SIGTERM, the replicas last, and all but one replica start again. That is tried without each replica.
Then the same is done with an old disk, an empty disk and a reboot, which must serve nobody until the command of `status` is given."""
import re
import shutil
import sys

from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, is_well, witness_of
from checks.harness.scene import end_node, staged, start
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import until, within

with staged("--labs", 1) as mesh:
    replicas, saved = mesh.nodes("directory"), []
    others = [node for node in mesh.layout["nodes"] if node not in replicas]

    def deposit():
        saved.append(len(saved) + 1)
        until("a deposit is saved", lambda: mesh.deposit(0, library(saved[-1:]).encode()) == 201)

    def serves():
        status, answer = mesh.search([spectrum_of(peptide_number(number)) for number in saved])
        return status == 200 and answer["status"] == "complete" and [it["hits"][0]["deposit"] for it in answer["results"]] == saved

    def restart_without(absent, fault=lambda: None):
        deposit()
        for node in others + replicas:
            end_node(node)
        fault()
        for node in others + replicas:
            node is absent or start(mesh, node)

    def bring_back(absent):
        start(mesh, absent)
        all_well(mesh.layout["nodes"])

    for absent in replicas:
        restart_without(absent)
        if not within(20, serves):
            sys.exit(f"without {absent['name']}, nothing is searched")
        bring_back(absent)

    _, hit, absent = replicas
    disk, old, witness = hit["data_dir"], mesh.folder / "old", witness_of(hit)
    copy_folder(disk, old)
    faults = {"an old disk": lambda: (shutil.rmtree(disk), copy_folder(old, disk)), "an empty disk": lambda: shutil.rmtree(disk), "a reboot": witness.unlink}
    for name, fault in faults.items():
        restart_without(absent, fault)
        assert not within(8, lambda: any(map(is_well, replicas[:2]))), f"they go on after {name}"
        command = re.search(r"`spectramesh (admin recover [^`]*)`", mesh.run("status").stdout)
        assert command and mesh.run(*command[1].split()).returncode == 0, command
        assert within(20, serves), f"`{command[1]}` does not help after {name}"
        shutil.rmtree(absent["data_dir"])
        bring_back(absent)
