"""SAV-4: "a number that a receipt, a list or an answer has shown never changes its content, even through a restore of the directory", unless a lab's disk goes back too.
The directory's leader is cut off from the other replicas while a lab takes a few files, which get their receipts through the next leader. Later the directory goes on from the old leader's folder."""
import shutil, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import part
from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, directory_metric, leader_of, until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import PEAKS, peptide_entry
from checks.harness.verdict import judge, until


def receipt(mesh, file):
    return until("a receipt", lambda: (mesh.at_lab(0, "/v1/deposits?name=run.mgf", file[2])[1] or {}).get("deposit"))


def found_in(mesh, file, **options):
    status, answer = mesh.search([{"precursor_mz": file[1], "charge": 2, **PEAKS}], **options)
    until("the answer is complete", lambda: status == 200 and answer["status"] == "complete", 0)
    return [hit["deposit"] for hit in answer["results"][0]["hits"] if hit["peptide"] == file[0]]


def stage(backs_up_the_leader=True, lab_nodes=1):
    with staged("--labs", 1, "--lab-replicas", lab_nodes, "--network-faults") as mesh:
        replicas, lab = mesh.nodes("directory"), mesh.nodes("lab")
        all_well(replicas)
        leader = leader_of(replicas)
        followers = [node for node in replicas if node is not leader]
        # A lab keeps to one replica, by chance the leader. This takes the chance out of it.
        part(mesh, (lab, followers))
        time.sleep(0.5)
        receipt(mesh, peptide_entry(0))
        until("the leader is the same", lambda: directory_metric(leader, "leading"), 0)

        part(mesh, ([leader], followers))
        time.sleep(0.15)
        files = [peptide_entry(nth * 1111) for nth in range(1, 9)]
        with ThreadPoolExecutor(8) as pool:
            numbers = list(pool.map(lambda file: receipt(mesh, file), files))
        until("answers show the receipts' numbers", lambda: [found_in(mesh, file) for file in files] == [[number] for number in numbers], 15)
        copy_folder((leader if backs_up_the_leader else followers[0])["data_dir"], mesh.folder / "backup")
        part(mesh)
        all_well(replicas)
        later = [peptide_entry(nth * 1111 + 5) for nth in range(10, 40)]
        last = max(receipt(mesh, file) for file in later)
        time.sleep(11)

        stop(mesh, *replicas)
        for node in replicas:
            shutil.rmtree(node["data_dir"])
            copy_folder(mesh.folder / "backup", node["data_dir"])
            start(mesh, node)
        all_well(replicas)
        began, stale = time.monotonic(), []
        while (age := time.monotonic() - began) < 25:
            status, answer = mesh.search([{"precursor_mz": later[-1][1], "charge": 2, **PEAKS}])
            if status == 200 and answer["status"] == "complete" and answer["coverage"]["covered"]["lab-0000"] < last:
                stale.append((round(age, 1), answer["coverage"]["covered"]["lab-0000"], len(answer["results"][0]["hits"])))
            time.sleep(0.2)
        if stale:
            print(f"  {len(stale)} complete answers lack some of the {last} deposits; (seconds, count, hits) from {stale[0]} to {stale[-1]}")
        until_healthy(*lab)
        again, shown = [receipt(mesh, file) for file in files], [found_in(mesh, file) for file in files]
        print(f"  the receipts: {numbers}; after the restore: {again}; in answers: {shown}")
        moved = [nth for nth in range(8) if again[nth] != numbers[nth]]
        if moved:
            mesh.at_lab(0, f"/v1/deposits/{numbers[moved[0]]}", method="DELETE")
            print(f"  withdrawing file {moved[0]} by its receipt's number has removed file", [nth for nth in range(8) if not found_in(mesh, files[nth])])
        return (moved or stale) and f"{len(moved)} of 8 receipts' numbers now mean other files, and {len(stale)} answers were stale"


def a_lab_of_one_node():
    return stage()


def a_lab_of_three_nodes():
    return stage(lab_nodes=3)


def control_with_a_followers_folder():
    return stage(backs_up_the_leader=False)


judge(a_lab_of_one_node, a_lab_of_three_nodes, control_with_a_followers_folder)
