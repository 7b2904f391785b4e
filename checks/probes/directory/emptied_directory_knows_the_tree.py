"""directory.md: no restore can set the tree back. tree.md: files that name no region, as those of 0.2.0, get their regions from their `parents`.
The directory goes back to before a leaf was added, or to nothing. The labs must then find that leaf when all others of their region die."""
import json
import re
import shutil

from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, config, config_path
from checks.harness.scene import start, stop
from checks.harness.verdict import judge, within
from checks.probes.kits.tree_kit import add, filled, labs_at


def play(is_restored):
    with filled("--labs", 2) as mesh:
        replicas, old = mesh.nodes("directory"), mesh.named("leaf")
        stop(mesh, *mesh.layout["nodes"])
        copy_folder(replicas[0]["data_dir"], backup := mesh.folder / "backup")
        for one in mesh.layout["nodes"]:
            config_path(one).write_text(re.sub(r'(?m)^region = ".*\n', "", config_path(one).read_text()))
            (mesh.folder / one["data_dir"] / "tree.json").unlink(missing_ok=True)
            start(mesh, one)
        all_well(mesh.layout["nodes"], timeout=3)

        stop(mesh, *replicas)
        new = add(mesh, "leaf-new", old[0], parents=config(old[0])["role"]["aggregator"]["parents"])
        stop(mesh, *old)
        for replica in replicas:
            shutil.rmtree(replica["data_dir"])
            if is_restored:
                copy_folder(backup, replica["data_dir"])
            start(mesh, replica)
        if not within(60, lambda: labs_at(new) == labs_at(mesh.nodes("gateway")[0]) == 2):
            return "the labs did not find the new leaf"
        regions = lambda: {line["region"] for line in json.loads(mesh.run("status", "--json").stdout)["nodes"]} - {None}
        return not within(30, lambda: regions() == {"regional-0-0"}) and f"the regions are {regions()}"


def restored():
    return play(is_restored=True)


def emptied():
    return play(is_restored=False)


judge(restored, emptied)
