"""tree.md: adding, draining or moving a leaf, a regional, a gateway, a replica or a region needs no edit or restart of another node, and costs no coverage."""
import json
import shutil
import time
import tomllib

from checks.harness.nodes import config, configure
from checks.harness.scene import start, stop
from checks.harness.spectra import entry
from checks.harness.verdict import judge, within
from checks.probes.kits.tree_kit import add, asking, filled, labs_at, missing, move


def losses(reasons):
    return set(reasons) != {"complete"} and f"labs were missing: {dict(reasons)}"


def a_new_leaf_gets_labs_and_an_old_one_is_drained():
    with filled("--labs", 12) as mesh:
        with asking(mesh) as reasons:
            old, regional = mesh.node("leaf-0-0"), mesh.node("regional-0-0")
            new = add(mesh, "leaf-new", old, tier="leaf", region="region-0")
            above = add(mesh, "regional-new", regional, region="region-0")
            if not within(90, lambda: labs_at(new) >= 4 and labs_at(above) == 12):
                return f"the new leaf has {labs_at(new)} of 12 labs, and the new regional {labs_at(above)}"
            for one in (old, regional, mesh.node("regional-0-1")):
                if (done := mesh.run("admin", "drain", one["name"])).returncode or labs_at(one):
                    return f"{one['name']} was not drained: {done.stdout}{done.stderr}"
                stop(mesh, one)
            time.sleep(2)
        return losses(reasons)


def a_new_region_takes_over_from_a_drained_one():
    with filled("--labs", 4) as mesh:
        with asking(mesh) as reasons:
            old = mesh.nodes("aggregator")
            new = [add(mesh, f"{tier}-far-{n}", old[0], tier=tier, region="far") for tier in ("regional", "leaf") for n in range(2)]
            if (done := mesh.run("admin", "drain", "--region", "region-0")).returncode:
                return f"the region was not drained: {done.stdout}{done.stderr}"
            stop(mesh, *old)
            gateway = add(mesh, "gateway-far", mesh.nodes("gateway")[0])
            if not within(10, lambda: not missing(mesh, gateway)):
                return f"the new gateway lacks {missing(mesh, gateway)}"
            for one in old:
                start(mesh, one)
            time.sleep(10)
            if any(map(labs_at, old)):
                return "a restart ended the draining"
            if mesh.run("admin", "drain", "--region", "region-0", "--undo").returncode or not within(40, lambda: not any(map(labs_at, new))):
                return "the labs did not go home"
        return losses(reasons)


def every_aggregator_and_replica_moves():
    with filled("--labs", 3) as mesh:
        with asking(mesh) as reasons:
            addresses = []
            for one in mesh.nodes("directory") + mesh.nodes("aggregator"):
                stop(mesh, one)
                shutil.rmtree(one["data_dir"])
                if addresses:  # On an empty disk, it has only its own file. That names one replica rightly.
                    configure(one, "directory", addresses[:1] + config(one)["directory"][1:])
                addresses.append(move(mesh, one))
                time.sleep(10)
                if (status := mesh.run("status", "--json")).returncode:
                    return f"after {one['name']} has moved: {status.stdout}"
        stop(mesh, lab := mesh.nodes("lab")[0])
        start(mesh, lab)
        if not within(30, lambda: mesh.deposit(0, entry("AEFVEVTK")) == 201 and not missing(mesh)):
            return "a lab that restarts does not find the mesh"
        mesh.run("admin", "invite", "hill", "--region", "region-0", "--registrar", "127.0.0.1:1", "--out", path := mesh.folder / "hill.invitation")
        shown = [line["address"] for line in json.loads(status.stdout)["directory"]]
        if not shown == tomllib.loads(path.read_text())["directory"] == addresses[:3]:
            return "`status` or a new invitation has an old address of a replica"
        return losses(reasons)


judge(a_new_leaf_gets_labs_and_an_old_one_is_drained, a_new_region_takes_over_from_a_drained_one, every_aggregator_and_replica_moves)
