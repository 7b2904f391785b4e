"""F639, F562: two histories each gave number 1 to another file, with a receipt. The directory has one of them, and the lab's disks the other.
The lab must be `damaged` and name the number, erase nothing, and go on with the file that its operator chooses."""
import shutil

from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, health, until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import PEAKS, peptide_entry
from checks.harness.verdict import judge, until
from checks.probes.kits.accepting import keep_accepting_losses


def receipt(mesh, file):
    def send():
        status, body = mesh.at_lab(0, "/v1/deposits?name=run.mgf", file[2])
        return status in (200, 201) and body
    return until("a receipt", send)


def search(mesh, file):
    return mesh.search([{"precursor_mz": file[1], "charge": 2, **PEAKS}])[1] or {}


def found_in(mesh, file):
    answer = search(mesh, file)
    return answer.get("status") == "complete" and [hit["deposit"] for hit in answer["results"][0]["hits"] if hit["peptide"] == file[0]]


def stage(keeps_the_labs, lab_nodes):
    with staged("--labs", 1, "--lab-replicas", lab_nodes) as mesh:
        keep_accepting_losses(mesh)
        replicas, lab = mesh.nodes("directory"), mesh.nodes("lab")

        def restart(save=None, load=None, of=()):
            stop(mesh, *replicas, *lab)
            for node in [*replicas, *lab]:
                if save:
                    copy_folder(node["data_dir"], mesh.folder / save / node["name"])
                if node in of:
                    shutil.rmtree(node["data_dir"])
                    copy_folder(mesh.folder / load / node["name"], node["data_dir"])
                start(mesh, node)
            all_well(replicas)

        until_healthy(*lab)
        files = [peptide_entry(1111), peptide_entry(2222)]
        restart(save="empty")
        labs = receipt(mesh, files[0])
        for node in lab:
            until("every node has the file", lambda node=node: health(node)[0] == 200 and "deposit 1" in open(f"{node['data_dir']}/ledger").read())
        restart(save="first", load="empty", of=[*replicas, *lab])
        directorys = receipt(mesh, files[1])
        assert labs["deposit"] == directorys["deposit"] == 1
        restart(load="first", of=lab)

        for node in lab:
            until("the node has checked its ledger", lambda node=node: health(node)[0] == 200 or "damaged" in health(node)[1])
            if "the number 1 " not in health(node)[1]:
                return f"{node['name']} chose by itself: {health(node)}"
        until("answers call the lab damaged", lambda: search(mesh, files[0]).get("coverage", {}).get("missing") == {"lab-0000": "damaged"})
        until("the administrator is told", lambda: "the number 1 " in mesh.run("status").stdout)
        refusal = mesh.run("lab", "deposits", "--lab", "lab-0000")
        if not all(text in refusal.stderr for text in (labs["digest"], directorys["digest"], "lab settle 1")):
            return f"the operator is not told what to do: {refusal.stderr}"

        def settle(number, digest):
            return mesh.run("lab", "settle", number, "--keep", digest, "--lab", "lab-0000")
        for wrong in [(2, labs["digest"]), (1, "0" * 64), (1, labs["digest"][:12])]:
            if settle(*wrong).returncode == 0:
                return f"{wrong} settled it"
        kept, other = (labs, directorys) if keeps_the_labs else (directorys, labs)
        for _ in range(2):
            if (settled := settle(1, kept["digest"])).returncode:
                return f"it could not be settled: {settled.stderr}"
        if settle(1, other["digest"]).returncode == 0:
            return "it was settled a second time"

        # Only the directory's file is on none of the lab's disks.
        numbers = [1, 2] if keeps_the_labs else [2, 1]
        if not keeps_the_labs:
            until("the lab's file is adopted", lambda: (mesh.at_lab(0, "/v1/adoptions", b"")[1] or {}).get("deposits"))
            until("the lab's file has a new number", lambda: len((mesh.at_lab(0, "/v1/deposits")[1] or {}).get("deposits", [])) == 2)
        if receipt(mesh, files[1])["deposit"] != numbers[1]:
            return "the directory's file has the wrong number"
        for _ in range(2):
            until("both files are searched", lambda: [found_in(mesh, file) for file in files] == [[number] for number in numbers])
            restart()
        if mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] in (200, 201):
            return "a number that two files have had was withdrawn without a digest"


def a_lone_node_keeps_its_file():
    return stage(True, 1)


def a_lone_node_takes_the_directorys():
    return stage(False, 1)


def three_nodes_keep_their_file():
    return stage(True, 3)


def three_nodes_take_the_directorys():
    return stage(False, 3)


judge(a_lone_node_keeps_its_file, a_lone_node_takes_the_directorys, three_nodes_keep_their_file, three_nodes_take_the_directorys)
