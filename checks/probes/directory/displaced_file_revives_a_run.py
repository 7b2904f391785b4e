"""W340: a file has lost its number in a restore, and the other history has its scans in another file.
The node must not adopt it by itself, whether that deposit is live or withdrawn. Nor may it if the two have other scans, but
`lab settle --adopt` must then number it, and ask otherwise."""
import shutil

from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, until_healthy
from checks.harness.scene import Scene, staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import judge, until, within
from checks.probes.kits.accepting import keep_accepting_losses

CONVERTED = f"run.mgf&sources={'7' * 64}&revision=5"


def listed(mesh: Scene, what: str) -> int:
    return len((mesh.at_lab(0, "/v1/deposits")[1] or {}).get(what, []))


def stage(withdraws: bool, shares_scans: bool = True, is_run: bool = True) -> str | None:
    with staged("--labs", 1) as mesh:
        keep_accepting_losses(mesh)
        replicas, [lab] = mesh.nodes("directory"), mesh.nodes("lab")

        def restart(save: str, load: str = "") -> None:
            stop(mesh, *replicas, lab)
            for node in [*replicas, lab]:
                copy_folder(node["data_dir"], mesh.folder / save / node["name"])
                if load:
                    shutil.rmtree(node["data_dir"])
                    copy_folder(mesh.folder / load / node["name"], node["data_dir"])
                start(mesh, node)
            all_well(replicas)

        until_healthy(lab)
        restart(save="empty")
        until("a receipt", lambda: mesh.deposit(0, library(range(20)).encode(), CONVERTED if is_run else "library.mgf") == 201)
        restart(save="first", load="empty")
        other = library(range(30) if shares_scans else range(100, 130)).encode()
        digest = until("a receipt", lambda: (mesh.at_lab(0, "/v1/deposits?name=other.mgf", other)[1] or {}).get("digest"))
        if withdraws:
            until("the withdrawal", lambda: mesh.run("withdraw", "--yes", digest, "--lab", "lab-0000").returncode == 0)
        until("the directory has confirmed the lab", lambda: listed(mesh, "deposits") == 1)
        shutil.copytree(f"{lab['data_dir']}/log", mesh.folder / "first" / lab["name"] / "log", dirs_exist_ok=True)
        stop(mesh, lab)
        shutil.rmtree(lab["data_dir"])
        copy_folder(mesh.folder / "first" / lab["name"], lab["data_dir"])
        start(mesh, lab)
        until("the file has lost its number", lambda: listed(mesh, "set_aside") == 1 or listed(mesh, "deposits") == 2)
        if within(10, lambda: listed(mesh, "deposits") == 2):
            return "the file is adopted unasked"
        is_adopted = mesh.run("lab", "settle", "--adopt", "--lab", "lab-0000").returncode == 0 and listed(mesh, "deposits") == 2
        return None if is_adopted != shares_scans else f"the file is {'' if is_adopted else 'not '}adopted"


def beside_a_live_deposit() -> str | None:
    return stage(False)


def after_a_withdrawal() -> str | None:
    return stage(True)


def with_other_scans() -> str | None:
    return stage(True, shares_scans=False)


def a_library_beside_a_live_deposit() -> str | None:
    return stage(False, is_run=False)


def a_library_after_a_withdrawal() -> str | None:
    return stage(True, is_run=False)


judge(beside_a_live_deposit, after_a_withdrawal, with_other_scans, a_library_beside_a_live_deposit, a_library_after_a_withdrawal)
