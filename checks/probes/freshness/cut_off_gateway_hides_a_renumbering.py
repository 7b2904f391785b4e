""""`coverage.era` changes whenever a restore may have happened." "`--after` skips nothing: it searches all of a lab that was missing or
renumbered."

The directory and a lab's disk go back, and the lab gives number 2 to a new file. One gateway was cut off meanwhile. It must not cover the
lab's new numbers under the old era, since `--after` then skips the new deposit without a word.
`blind`: the gateway reaches the labs again, but not the directory.
`healed`: it reaches everything again. Another lab has not yet heard of the restore.
With `control`, the gateway is never cut off.
"""
import json
import shutil
import sys
import time

from checks.harness.faults import part
from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, paused
from checks.harness.scene import staged, stop
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need, until
from checks.probes.kits.accepting import keep_accepting_losses

is_control = "control" in sys.argv
OLD, LOST, NEW = map(peptide_number, range(3))


def is_broken(scene, mesh):
    (near, far), (lab, other), replicas, folder = mesh.nodes("gateway"), mesh.nodes("lab"), mesh.nodes("directory"), mesh.folder
    (folder / "run.mgf").write_text(mgf(NEW, TITLE="new"))

    def deposit(peptide):
        status, receipt = mesh.at_lab(0, "/v1/deposits?name=run.mgf", mgf(peptide, SEQ=peptide).encode())
        return status in (200, 201) and receipt["deposit"]

    def search(gateway, out, *flags):
        """The peptides, the coverage and what the command said, if it covered the lab."""
        (folder / out).unlink(missing_ok=True)
        ended = mesh.run("search", folder / "run.mgf", "--url", gateway["status_url"], "-o", folder / out, *flags)
        answer = json.loads((folder / out).read_text()) if ended.returncode == 0 else {"coverage": {"covered": {}}}
        return "lab-0000" in answer["coverage"]["covered"] and (
            [hit["peptide"] for result in answer["results"] for hit in result["hits"]],
            answer["coverage"],
            ended.stdout + ended.stderr,
        )

    need("the first deposit is saved", deposit(OLD) == 1)
    time.sleep(2)
    with paused(replicas[0], lab):
        time.sleep(0.1)
        copy_folder(replicas[0]["data_dir"], folder / "directory.backup")
        copy_folder(lab["data_dir"], folder / "lab.backup")
    deaf_lab = [([other], replicas)] * (scene == "healed")
    part(mesh, *deaf_lab, *[([far], ["*"])] * (not is_control))
    time.sleep(1.5)
    need("the second deposit is saved", until("a receipt", lambda: deposit(LOST)) == 2)
    _, before, _ = until("the first search", lambda: search(near, "earlier.json"))
    need("it counts both deposits", before["covered"]["lab-0000"] == 2)

    stop(mesh, *replicas, lab)
    for node in (*replicas, lab):
        shutil.rmtree(node["data_dir"])
        copy_folder(folder / f"{node['role']}.backup", node["data_dir"])
        mesh.restart(node)
    all_well([*replicas, lab], 60)
    need("the new file gets number 2", until("a receipt", lambda: deposit(NEW)) == 2)
    time.sleep(11)
    need("a gateway that reads the directory finds it", NEW in until("a search", lambda: search(near, "near.json", "--after", folder / "earlier.json"))[0])

    part(mesh, *deaf_lab, *[([far], replicas)] * (scene == "blind" and not is_control))
    end, answers = time.time() + 10, []
    while time.time() < end:
        answers += filter(None, [search(far, "far.json", "--after", folder / "earlier.json")])
        time.sleep(0.05)
    need("the gateway covers the lab in the end", answers or scene == "blind" and not is_control)
    skipping = [(coverage, said) for peptides, coverage, said in answers if NEW not in peptides]
    print(
        f"{scene}: {len(skipping)} of {len(answers)} searches skipped the new deposit, "
        f"and {sum('stale_members' not in each[0] and not each[0]['missing'] for each in skipping)} of those were complete"
    )
    if skipping:
        print(f"  before the restore: {before}\n  after it: {skipping[-1][0]}\n  {skipping[-1][1].splitlines()}")
    return bool(skipping)


broken = []
for scene in ("blind", "healed"):
    with staged("--labs", 2, "--network-faults") as mesh:
        keep_accepting_losses(mesh)
        broken += [scene] * is_broken(scene, mesh)
print("broken:" if broken else "holds", *broken)
sys.exit(bool(broken))
