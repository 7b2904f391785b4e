"""Copies of the disks of a scene's nodes."""
import shutil

from checks.harness.folders import copy_folder


def back_up(mesh, nodes):
    for node in nodes:
        copy_folder(node["data_dir"], mesh.folder / "backup" / node["name"])


def go_back(mesh, nodes):
    """The nodes must be stopped."""
    for node in nodes:
        shutil.rmtree(node["data_dir"])
        shutil.copytree(mesh.folder / "backup" / node["name"], node["data_dir"])


def forget_tips(mesh):
    """As when the labs' whole machines go back. Their nodes must be stopped."""
    for tip in list(mesh.folder.rglob("policy.toml.tip")):
        tip.unlink()
