"""FRE-1 and EXA-1, "also ... after a restore". directory.md: "a restore may make answers partial, but never stale", and a node notices it "even if the
directory has since counted up to the same revision". The directory goes on from the disk of a leader that was cut off, and had entries that were never committed."""
import shutil, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import part
from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, directory_metric, leader_of, until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import PEAKS, peptide_entry
from checks.harness.verdict import judge, until


def unfound(mesh, files):
    """The peptides for which a complete answer has no hit."""
    lacking = []
    for peptide, precursor, _ in files:
        status, answer = mesh.search([{"precursor_mz": precursor, "charge": 2, **PEAKS}])
        until("the answer is complete", lambda: status == 200 and answer["status"] == "complete", 0)
        if peptide not in [hit["peptide"] for hit in answer["results"][0]["hits"]]:
            lacking.append(peptide)
    return lacking, answer["coverage"]["covered"]


def stage(go_on_from, others_deposit=True):
    with staged("--labs", 2, "--network-faults") as mesh:
        replicas, lab = mesh.nodes("directory"), mesh.nodes("lab")[0]
        all_well(replicas)
        leader = leader_of(replicas)
        followers = [node for node in replicas if node is not leader]
        # A lab keeps to one replica, by chance the leader. This takes the chance out of it.
        part(mesh, ([lab], followers))
        time.sleep(0.5)
        until("the lab takes a deposit", lambda: mesh.deposit(0, peptide_entry(0)[2]) == 201)
        until("the leader is the same", lambda: directory_metric(leader, "leading"), 0)

        # One site, with the leader and a lab, loses its link while the lab takes four files.
        part(mesh, ([leader, lab], [node for node in mesh.layout["nodes"] if node not in (leader, lab)]))
        time.sleep(0.15)
        files = [peptide_entry(nth * 1111) for nth in (1, 2, 3, 4)]
        with ThreadPoolExecutor() as pool:
            until("none gets a receipt", lambda: 201 not in list(pool.map(lambda file: mesh.deposit(0, file[2]), files)), 0)
        if others_deposit:
            until("the other lab takes a deposit", lambda: mesh.deposit(1, peptide_entry(7)[2]) == 201)
        time.sleep(2)
        go_on_from(mesh, leader, followers)
        all_well(replicas)
        until_healthy(*mesh.nodes("lab"))
        for file in files:
            until("the file gets its receipt", lambda: mesh.deposit(0, file[2]) == 201)
        time.sleep(20)
        lacking, covered = unfound(mesh, files)
        gateway = mesh.nodes("gateway")[0]
        stop(mesh, gateway)
        start(mesh, gateway)
        until_healthy(gateway)
        time.sleep(2)
        print(f"  covered: {covered}; no hit for {lacking}; after a restart of the gateway, none for {unfound(mesh, files)[0]}")
        return lacking and f"20 s after their receipts, complete answers lack {len(lacking)} of 4 deposits"


def restore(mesh, leader, followers):
    """As in directory.md, from a copy of the running replica's folder."""
    copy_folder(leader["data_dir"], mesh.folder / "backup")
    stop(mesh, leader, *followers)
    part(mesh)
    for node in (leader, *followers):
        shutil.rmtree(node["data_dir"])
        copy_folder(mesh.folder / "backup", node["data_dir"])
        start(mesh, node)


def recover(mesh, leader, followers):
    """The other two lose their disks. The leader restarts, or the simulated cut would deliver what the dead had sent it."""
    stop(mesh, leader, *followers)
    start(mesh, leader)
    for node in followers:
        shutil.rmtree(node["data_dir"])
        start(mesh, node)
    part(mesh)
    until("the directory recovers", lambda: mesh.run("admin", "recover", "--accept-data-loss").returncode == 0)


def after_a_restore():
    return stage(restore)


def after_a_forced_recovery():
    return stage(recover)


def control_with_no_change_on_the_other_side():
    return stage(restore, others_deposit=False)


judge(after_a_restore, after_a_forced_recovery, control_with_no_change_on_the_other_side)
