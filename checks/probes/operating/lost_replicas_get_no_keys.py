"""A mesh from `admin found` loses two of its three replicas' machines, which is what a backup is for. Their keys lay on the
same disks. reference/machines.md: "If you have lost a node's key, run `spectramesh admin revoke-certificate NODE`, and repeat the command."
That must give new keys, with which the backup can be restored. With `control`, one machine is lost."""
import os
import random
import shutil
import signal
import sys
from pathlib import Path

from checks.harness.folders import copy_folder
from checks.harness.launcher import run
from checks.harness.manual_mesh import ManualMesh, founded
from checks.harness.verdict import need, until, within

NET = f"127.38.{random.randrange(256)}"
REPLICAS = [f"m{n}-directory" for n in range(3)]
LOST = REPLICAS[2:] if "control" in sys.argv[1:] else REPLICAS[1:]


class Founded(ManualMesh):
    registrar_name = "registrar"

    def run(self, *arguments):
        return run(*arguments, cwd=self.folder, env=os.environ | {"SPECTRAMESH_MESH": str(self.admin_folder)})

    def written(self, node: str) -> Path:
        return next(self.folder.glob(f"machines/*/{node}"))

    def found(self):
        machines = [f'[[machine]]\nhost = "{NET}.{n + 1}"\nname = "m{n}"\n' for n in range(3)]
        machines[0] += 'region = "europe"\nroles = ["regional", "leaf", "gateway"]\n'
        (self.folder / "mesh.toml").write_text(f'registrar = "{NET}.9"\nreplicas = 3\nhome = "{self.folder}"\n' + "".join(machines))
        need("the mesh is founded", self.run("admin", "found", "mesh.toml").returncode == 0)
        for node in [*REPLICAS, "m0-regional", "m0-leaf", "m0-gateway"]:
            shutil.move(self.written(node), self.folder / node)  # As step 2 of deploy/README.md, it leaves no copy.
            self.start(node)
        until("status is content", lambda: self.run("status").returncode == 0)


with founded(Founded) as mesh:
    copy_folder(mesh.folder / "m0-directory/data", mesh.folder / "backup")
    mesh.stop(*LOST, how=signal.SIGKILL)
    for node in LOST:
        shutil.rmtree(mesh.folder / node)
        done = mesh.run("admin", "revoke-certificate", node)
        print(f"revoke-certificate {node}: exit {done.returncode}", done.stderr.strip()[:150])
    print("admin found: exit", mesh.run("admin", "found", "mesh.toml").returncode)
    keyless = [node for node in LOST if not (mesh.written(node) / "node.key").exists()]
    for node in LOST:
        shutil.move(mesh.written(node), mesh.folder / node)
    for node in keyless:  # The only other way to a key.
        mesh.run("admin", "certify", "directory", node, "--out", node)
    mesh.stop(*[node for node in REPLICAS if node not in LOST])
    for node in REPLICAS:
        shutil.rmtree(mesh.folder / node / "data", ignore_errors=True)
        copy_folder(mesh.folder / "backup", mesh.folder / node / "data")
    mesh.start(*REPLICAS)
    until("the directory is restored", lambda: mesh.run("admin", "researchers").returncode == 0)
    if keyless:
        print(f"the guide's steps give no key to {keyless}. With keys from `admin certify`, the failed commands are now repeated:")
        print([mesh.run("admin", "revoke-certificate", node).returncode for node in keyless])
        print("the directory is", "down again" if within(5, lambda: mesh.run("admin", "researchers").returncode) else "up")
    else:
        print("holds")
    sys.exit(bool(keyless))
