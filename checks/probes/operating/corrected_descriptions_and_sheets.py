"""A founding can be repeated after a failure, and after a misspelt host has been corrected.
A staff list may say 9999-12-31, and lets no revoked person back in under other capitals."""
import random
import re
import ssl
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

from checks.harness.calendar_mesh import CalendarMesh
from checks.harness.folders import copy_folder
from checks.harness.machine import BINARY
from checks.harness.verdict import until


def found(mesh, hosts, gateway):
    machines = "".join(f"[[machine]]\nhost = '{host}'\nname = 'm{n}'\n" for n, host in enumerate(hosts))
    tiers = f"region = 'europe'\nroles = ['regional', 'leaf', 'gateway']\ngateway = {{ address = '{gateway}', listen = '{hosts[2]}:7400' }}\n"
    (mesh.folder / "mesh.toml").write_text(f"registrar = '{hosts[0]}'\nreplicas = 3\nhome = '{mesh.folder}'\n{machines}{tiers}")
    command = [Path(BINARY).resolve(), "admin", "found", "mesh.toml", "--mesh", "admin"]
    return subprocess.check_output(command, cwd=mesh.folder, stderr=subprocess.STDOUT, text=True)


def add(mesh, rows):
    (mesh.folder / "people.csv").write_text(f"email,expires\n{rows}")
    return mesh.admin("admin", "add-researchers", "people.csv", "--tokens", "tokens.csv", "--skip-existing")


with tempfile.TemporaryDirectory() as scratch:
    mesh, net = CalendarMesh(Path(scratch)), f"127.39.{random.randrange(256)}"
    hosts, out = [f"{net}.{n}" for n in (1, 2, 3)], mesh.folder / "machines"
    try:
        (obstacle := mesh.folder / "admin/admin/node.pem").mkdir(parents=True)
        with suppress(subprocess.CalledProcessError):
            found(mesh, hosts, "search.invalid")
            sys.exit("the founding was not cut short")
        obstacle.rmdir()
        found(mesh, [hosts[0], f"{net}.22", hosts[2]], "saerch.invalid")
        said = found(mesh, hosts, "search.invalid")
        certificate = ssl.PEM_cert_to_DER_cert((out / hosts[2] / "m2-gateway/node.pem").read_text())
        held = {
            "a corrected machine has a key": (out / hosts[1] / "m1-directory/node.key").exists(),
            "a corrected gateway has its name": b"search.invalid" in certificate,
            "no other node gets a key": said.count("keeps its key") == 4,
            "both old keys are named": said.count("still has a key for another host") == 2,
            "the misspelt folder is named": f"{net}.22/m1-directory is not in the description" in said,
        }
        for node in sorted(out.glob("*/*"), reverse=True):
            copy_folder(node, mesh.folder / node.name, dirs_exist_ok=True)
        for name in {node.name for node in out.glob("*/*")}:
            mesh.start(name)
        until("the directory answers", lambda: mesh.admin("admin", "researchers")[0] == 0)
        for serial in re.findall(r"revoke-certificate (\d+)", said):
            mesh.must(mesh.admin("admin", "revoke-certificate", serial))
        until("the mesh is well", lambda: mesh.admin("status")[0] == 0)
        said = found(mesh, hosts, "search.invalid")
        held["the advice leaves each node one key"] = said.count("keeps its key") == 6 and "another host" not in said

        mesh.must(add(mesh, "ada@hill.example,9999-12-31\n"))
        held["the last day is listed"] = "expires 9999-12-31" in mesh.admin("admin", "researchers")[1]
        mesh.must(mesh.admin("admin", "add-researcher", "bo@hill.example"))
        for name in ("ada@hill.example", "bo@hill.example"):
            mesh.must(mesh.admin("admin", "revoke-researcher", name))
            status, said = add(mesh, f"{name.title()},\n")
            held[f"{name} stays out"] = status == 1 and f"was added as {name}" in said
    finally:
        mesh.kill_all()
print(held)
sys.exit(not all(held.values()))
