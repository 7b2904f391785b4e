"""Moves the replicas of an `OperatedMesh` by guide/tree.md: one at a time, each with only its own address changed in its file."""
import time

from checks.harness.verdict import until


def move_replicas(mesh, has_settled=None):
    for slot, replica in enumerate(mesh.replicas):
        mesh.stop(replica)
        file = mesh.folder / replica / "node.toml"
        file.write_text(file.read_text().replace(mesh.directory[slot], mesh.at(7110 + slot)))
        mesh.start(replica)
        until("the mesh has settled", has_settled or (lambda: mesh.run("status").returncode == 0))
        time.sleep(10)
